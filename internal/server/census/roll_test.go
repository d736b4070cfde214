package census

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// longBounded returns n adjacent replicas whose bounds are as long as they can be, and a reader of them.
func longBounded(n int) (all []wire.ReplicaStatus, read reader) {
	prefix := keys.User(strings.Repeat("p", keys.MaxBytes-4))
	for i := range n {
		all = append(all, replica(descriptor(plan.GroupID(i+2), fmt.Sprint(prefix, 1000+i), fmt.Sprint(prefix, 1001+i), 1), 0))
	}
	return all, func(span keys.Span) (found []wire.ReplicaStatus, rest keys.Span, _ error) {
		for _, r := range all {
			if !r.Descriptor.Span.Overlaps(span) {
				continue
			}
			if len(found) == replicasPerIteration {
				return found, keys.Span{Start: r.Descriptor.Span.Start, End: span.End}, nil
			}
			found = append(found, r)
		}
		return found, keys.Span{}, nil
	}
}

func TestANodeWithManyLongBoundsAnswersARollCall(t *testing.T) {
	all, read := longBounded(1200)
	n := Node{Call: func(_ context.Context, _ string, request []byte) ([]byte, error) {
		var q question
		if err := codec.Unmarshal(request, &q); err != nil {
			return nil, err
		}
		r, err := q.answer(read)
		if response := codec.Marshal(&r); len(response) <= 16<<20 { // the transport's limit
			return response, err
		}
		return nil, fmt.Errorf("an answer with %d replicas is too large", len(r.Replicas))
	}}
	got, err := n.call(t.Context(), membership.Member{ID: 2}, question{Span: Everything})
	if err != nil || len(got) != len(all) {
		t.Fatalf("%d replicas of %d: %v", len(got), len(all), err)
	}
	for i := range all {
		if got[i].Descriptor.Span != all[i].Descriptor.Span {
			t.Fatalf("replica %d is of group %d", i, got[i].Descriptor.Group)
		}
	}
}

// It would take the first page for the whole.
func TestAnOlderNodesRollCallIsAnsweredAtOnce(t *testing.T) {
	all, read := longBounded(400)
	if r, err := (&question{Span: Everything}).answer(read); err != nil || len(r.Replicas) != len(all) {
		t.Errorf("%d replicas of %d: %v", len(r.Replicas), len(all), err)
	}
}
