package report

import "math"

const (
	recoveryWindow = 5 // seconds; a single one is too noisy
	recoveryFactor = 1.2
	recoverySlack  = 2.0 // ms
)

// Recovery says how long after the start of a phase the mean latency came down, for good, to within
// 1.2 times a reference or 2 ms of it. The reference is the mean of the second half of the first phase
// with the same streams, which may be this one.
type Recovery struct {
	Phase
	Reference float64 `json:"reference_ms"`
	Recovered bool    `json:"recovered"` // false if the phase's last seconds were still too slow
	Seconds   float64 `json:"seconds"`   // including the ramp; the whole phase if it did not recover

	// SlowestSite is the last to recover, when each site is held to a reference of its own.
	SlowestSite        string  `json:"slowest_site,omitempty"`
	SlowestSiteSeconds float64 `json:"slowest_site_seconds"`
}

// Recoveries judges every phase that is long enough. Each series has a point for every second from 0.
func Recoveries(phases []Phase, series []Point, bySite map[string][]Point) (all []Recovery) {
	for _, p := range phases {
		first := p
		if p.Repeats > 0 {
			first = phases[p.Repeats-1]
		}
		r, ok := recovery(p, first, series)
		if !ok {
			continue
		}
		for site, points := range bySite {
			own, _ := recovery(p, first, points)
			if own.Seconds > r.SlowestSiteSeconds || own.Seconds == r.SlowestSiteSeconds && site < r.SlowestSite {
				r.SlowestSite, r.SlowestSiteSeconds = site, own.Seconds
			}
		}
		all = append(all, r)
	}
	return all
}

func recovery(p, first Phase, series []Point) (Recovery, bool) {
	points := between(series, p.Start, p.End)
	reference, known := meanOf(between(series, (first.Start+first.End)/2, first.End))
	if !known || len(points) < recoveryWindow {
		return Recovery{}, false
	}
	r := Recovery{Phase: p, Reference: reference, Recovered: true}
	limit := max(recoveryFactor*reference, reference+recoverySlack)
	for i := range len(points) - recoveryWindow + 1 {
		mean, _ := meanOf(points[i : i+recoveryWindow])
		if r.Recovered = mean <= limit; !r.Recovered {
			r.Seconds = float64(points[i].Second+1) - p.Start
		}
	}
	if !r.Recovered {
		r.Seconds = p.End - p.Start
	}
	return r, true
}

// between returns the seconds that lie wholly between two times.
func between(series []Point, from, to float64) []Point {
	end := min(int(to), len(series))
	return series[min(int(math.Ceil(from)), end):end]
}

// meanOf returns the mean of all the operations in some seconds, and whether there were any.
func meanOf(points []Point) (float64, bool) {
	var total, count float64
	for _, p := range points {
		total, count = total+p.Mean*float64(p.Count), count+float64(p.Count)
	}
	return total / max(count, 1), count > 0
}
