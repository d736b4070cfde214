package plan

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// Latest sorts reports of groups that were made at different moments, in place, and of two that
// overlap keeps the later: a key's epochs only rise.
func Latest[T any](reports []T, where func(T) (keys.Span, Epoch)) []T {
	slices.SortStableFunc(reports, func(a, b T) int {
		first, _ := where(a)
		second, _ := where(b)
		return cmp.Compare(first.Start, second.Start)
	})
	kept := reports[:min(1, len(reports))]
	for _, report := range reports[len(kept):] {
		span, epoch := where(report)
		switch lastSpan, lastEpoch := where(kept[len(kept)-1]); {
		case !lastSpan.Overlaps(span):
			kept = append(kept, report)
		case epoch > lastEpoch:
			kept[len(kept)-1] = report
		}
	}
	return kept
}
