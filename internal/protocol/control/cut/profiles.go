package cut

import (
	"math"
	"sync"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// This file compares whole groups. A group's profile is how many operations of each kind it has lately had from
// each site. Profiles that are compared have the same number of sites.

// heaviest is the most operations that a profile counts for among others, so that one hot key cannot speak for a range.
const heaviest = 48

// weightOf returns the share of a profile that counts.
func weightOf(profile model.Flows) float64 { return heaviest / max(profile.Total().Sum(), heaviest) }

// Typical returns the sum of some profiles, in which none counts for more than heaviest operations.
func Typical(profiles []model.Flows) model.Flows {
	sum := make(model.Flows, len(profiles[0]))
	for _, profile := range profiles {
		weight := weightOf(profile)
		for site, mix := range profile {
			sum[site] = sum[site].Plus(weight, mix)
		}
	}
	return sum
}

// Unlike reports whether a profile's mix differs from a typical one by more than chance would explain.
func Unlike(profile, typical model.Flows) bool {
	const slight = 0.1 // of the operations
	count := profile.Total().Sum()
	return count > 0 && profile.Distance(typical) > slight+2/math.Sqrt(count)
}

// Step finds the index at which some profiles, in key order, change most in rate or mix. It also returns by how many
// standard deviations that change exceeds what chance gives at one index.
//
// The test is Pearson's, over each site's reads and writes. Hot keys make neighbours differ by more than chance, so each
// variance is the greater of Poisson's and that which the differences between neighbours show. One is added, so that a
// few rare operations count for little.
func Step(profiles []model.Flows) (at int, deviations float64) {
	n, cells := len(profiles), 2*len(profiles[0])
	buffer := buffers.Get().(*[]float64)
	defer buffers.Put(buffer)
	*buffer = append((*buffer)[:0], make([]float64, (n+4)*cells)...)
	before := func(i int) []float64 { return (*buffer)[i*cells:][:cells] } // the sums of the profiles before the ith
	total, last, variance, most := before(n), before(n+1), before(n+2), before(n+3)
	typical := Typical(profiles)
	for c := range cells {
		mean := cell(typical, c) / float64(n)
		most[c] = mean + 2*math.Sqrt(mean) + 1
	}
	for i, profile := range profiles {
		weight, sums, next := weightOf(profile), before(i), before(i+1)
		for c := range cells {
			count := min(weight*cell(profile, c), most[c]) // so that no one group makes a step
			if i > 0 {
				variance[c] += (count - last[c]) * (count - last[c]) / 2
			}
			next[c], last[c] = sums[c]+count, count
		}
	}
	for c := range cells {
		variance[c] = max(variance[c], total[c])
	}
	// farthest returns the other end of the range from an index which differs most from all the rest.
	farthest := func(from int) (to int, greatest float64) {
		for i := 1; i < n; i++ {
			share, sum, first, second := float64(i-from)/float64(n), 0.0, before(from), before(i)
			for c := range cells {
				excess := second[c] - first[c] - share*total[c]
				sum += excess * excess / (variance[c]*math.Abs(share)*(1-math.Abs(share)) + 1)
			}
			if sum > greatest {
				to, greatest = i, sum
			}
		}
		return to, greatest
	}
	at, oneEnd := farthest(0)
	_, bothEnds := farthest(at) // a range in the middle hardly shows in a comparison of the two sides
	return at, (max(oneEnd, bothEnds) - float64(cells)) / math.Sqrt(2*float64(cells))
}

// cell returns a site's reads for an even number, and its writes for the next.
func cell(profile model.Flows, c int) float64 {
	if c%2 == 0 {
		return profile[c/2].Reads
	}
	return profile[c/2].Writes + profile[c/2].Shared
}

var buffers = sync.Pool{New: func() any { return new([]float64) }}
