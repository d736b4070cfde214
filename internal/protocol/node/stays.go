package node

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// The system group has an empty record under stayPrefix for each node that has ever returned from being away. The revision
// at which that was last written is the node's stay (plan.Stay). None is ever deleted.
var (
	stayPrefix = keys.System.Start + "stay/"
	stayKeys   = keys.Prefix(stayPrefix)
)

// EndStayTxn returns the transaction that ends a node's stay, unless that has ended already. HearStays takes its result.
func EndStayTxn(id plan.NodeID, stay plan.Stay) *kv.Txn {
	key, all := keys.Point(fmt.Sprintf("%s%08x", stayPrefix, id)), kv.Op{Kind: kv.OpRange, Span: stayKeys}
	return &kv.Txn{
		If:   []kv.Compare{{Span: key, Target: kv.TargetModified, Relation: kv.Less, Number: int64(stay) + 1}},
		Then: []kv.Op{{Kind: kv.OpPut, Span: key}, all},
		Else: []kv.Op{all},
		// A group may have no majority until this is done, so it must not wait behind that group's requests.
		Urgent: true, Waivers: kv.SkipsQueues | kv.UsesReserve,
	}
}

// HearStays takes in the result of an EndStayTxn.
func (n *Node) HearStays(result kv.Result) {
	stays, err := staysOf(result.Ops[len(result.Ops)-1].Records)
	if err != nil {
		n.Fail(fmt.Errorf("the system group's stays: %w", err))
		return
	}
	n.Peers.Lease.LearnStays(stays)
}

// appliedStays returns those that the node's replica of the system group has applied.
func (n *Node) appliedStays() (plan.Notes, error) {
	var records []kv.Record
	err := n.Store.Scan(stayKeys, math.MaxInt64, func(record kv.Record, _ func() ([]byte, error)) bool {
		records = append(records, record)
		return true
	})
	stays, malformed := staysOf(records)
	return stays, errors.Join(err, malformed)
}

func staysOf(records []kv.Record) (stays plan.Notes, _ error) {
	for _, record := range records {
		id, err := strconv.ParseUint(record.Key[len(stayPrefix):], 16, 32)
		if err != nil {
			return nil, err
		}
		stays = append(stays, plan.Note{Node: plan.NodeID(id), Stay: plan.Stay(record.Modified)})
	}
	return stays, nil
}
