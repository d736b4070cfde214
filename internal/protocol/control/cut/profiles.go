package cut

import (
	"math"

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
// variance is the greater of Poisson's and that which the differences between neighbours show.
func Step(profiles []model.Flows) (at int, deviations float64) {
	type cell struct{ total, left, last, squares, variance float64 }
	n, cells := float64(len(profiles)), make([]cell, 2*len(profiles[0]))
	each := func(profile model.Flows, visit func(c *cell, count float64)) {
		weight := weightOf(profile)
		for site, mix := range profile {
			visit(&cells[2*site], weight*mix.Reads)
			visit(&cells[2*site+1], weight*(mix.Writes+mix.Shared))
		}
	}
	each(profiles[0], func(c *cell, count float64) { c.last = count })
	for _, profile := range profiles {
		each(profile, func(c *cell, count float64) {
			c.total, c.squares, c.last = c.total+count, c.squares+(count-c.last)*(count-c.last), count
		})
	}
	for i := range cells {
		cells[i].variance = max(cells[i].total, cells[i].squares/2) / n
	}
	greatest := 0.0
	for i, profile := range profiles[:len(profiles)-1] {
		share, sum := float64(i+1)/n, 0.0
		each(profile, func(c *cell, count float64) {
			c.left += count
			excess := c.left - share*c.total
			sum += excess * excess / (c.variance*n*share*(1-share) + 1) // the 1 keeps a few rare operations from counting
		})
		if sum > greatest {
			at, greatest = i+1, sum
		}
	}
	freedom := float64(len(cells))
	return at, (greatest - freedom) / math.Sqrt(2*freedom)
}
