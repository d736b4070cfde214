package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Each group answers with as many records as the limit allows, which together are far more than the answer's room.
func TestALimitOverManyGroupsCountsOnlyOnceTowardsTheAnswersRoom(t *testing.T) {
	t.Parallel()
	const groups = 12
	s := newScript(t, 1)
	key := func(i int) string { return keys.User(fmt.Sprintf("large/%02d", i)) }
	for i := range groups {
		s.mustSplit(key(i))
		s.do(1, kv.Op{Kind: kv.OpPut, Span: keys.Point(key(i)), Value: make([]byte, 400<<10)})
	}
	for _, q := range []*kv.Query{{Limit: 2}, {Limit: 2, Descending: true}, {Limit: 2, SortBy: kv.TargetModified}} {
		txn := &kv.Txn{Then: []kv.Op{{Span: keys.Prefix(keys.User("large/")), Query: q}}, Room: kv.SmallAnswer}
		var result kv.Result
		answered, p := errors.New("there is no answer"), s.byID[1].process
		p.request(txn, func(r kv.Result, err error) { result, answered = r, err })
		s.expect(bound, func() error { return answered })
		first, second := key(0), key(1)
		if q.Descending {
			first, second = key(groups-1), key(groups-2)
		}
		a := result.Ops[0].Answer
		if len(a.Records) != 2 || a.Records[0].Key != first || a.Records[1].Key != second || !a.More || a.Count != groups {
			t.Errorf("%+v got %d records of %d, and more: %v", q, len(a.Records), a.Count, a.More)
		}
	}
}
