package overview

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A View is the answer to GET /api/overview. Keys in it are Go-quoted without the quotes, and an
// empty end is the end of the key space. Latencies are in milliseconds, and zero without traffic.
type View struct {
	Node      string         `json:"node"`      // that made the recording
	Recording int64          `json:"recording"` // when it began, in milliseconds since 1970
	Interval  float64        `json:"interval_s"`
	Sites     []Site         `json:"sites"`
	Protocols map[string]int `json:"protocols"`      // how many groups have each
	Waiting   int            `json:"waiting"`        // replicas, on the nodes heard from; /api/groups says for what
	Missing   int            `json:"missing_copies"` // likewise, but for those that are being sent
	Bands     []Band         `json:"bands"`
	Shifts    []Shift        `json:"shifts"` // oldest first, like Frames
	Frames    []Frame        `json:"frames"`
}

// Latencies sums up clients' requests, from when each reached a node until that node answered.
type Latencies struct {
	Rate   float64 `json:"rate"` // answered each second
	Mean   float64 `json:"mean_ms"`
	P99    float64 `json:"p99_ms"`
	Failed float64 `json:"failed"` // each second
}

// A Frame is one interval of the whole cluster's history.
type Frame struct {
	Time int64 `json:"time"` // in milliseconds since 1970
	Latencies
	Switches int      `json:"switches"`
	Stripes  []Stripe `json:"stripes,omitempty"` // left out if they are those of the frame before
}

// A Stripe is a run of keys with one protocol and one leader's site. It ends where the next starts.
// Both are empty if no leader of those keys has been heard from.
type Stripe struct {
	Start    string    `json:"start"`
	Protocol string    `json:"protocol"`
	Leader   plan.Site `json:"leader"`
}

// A Band is a group as it is now, or several neighbours if there are too many to show. Then its
// stripe is that of the most requests, and its latencies are means over all of them.
type Band struct {
	Stripe
	Busiest   string  `json:"busiest"` // the first key of its busiest group
	Groups    int     `json:"groups"`
	Keys      int64   `json:"keys"`
	Rate      float64 `json:"rate"`
	Predicted float64 `json:"predicted_ms"`
	Measured  float64 `json:"measured_ms"`
}

// A Site is a site as it is now. Its latencies are those of its own clients.
type Site struct {
	Name    plan.Site `json:"name"`
	Nodes   int       `json:"nodes"`
	Heard   int       `json:"heard"`   // nodes that answer the one recording
	Serving int       `json:"serving"` // those of them that take requests
	Latencies
	Leads map[string]int        `json:"leads"`  // groups, by protocol
	RTT   map[plan.Site]float64 `json:"rtt_ms"` // to the sites that it hears from
}

// A Shift sums up the switches to one protocol that ended within a few seconds of each other.
type Shift struct {
	Time     int64       `json:"time"` // of the start of those seconds, in milliseconds since 1970
	Protocol string      `json:"protocol"`
	Switches int         `json:"switches"`
	From     []string    `json:"from"`    // protocols, the commonest first
	Leaders  []plan.Site `json:"leaders"` // likewise
	Start    string      `json:"start"`   // the first and last keys affected; not all between them were
	End      string      `json:"end"`
	Reason   string      `json:"reason"`   // of the one that expected to gain most
	Delay    float64     `json:"delay_ms"` // the longest that any of them held up a request
	Final    bool        `json:"final"`    // there has been time to measure the result
	// These are means over the groups. The measured ones count those with traffic before and after.
	PredictedBefore float64 `json:"predicted_before_ms"`
	PredictedAfter  float64 `json:"predicted_after_ms"`
	MeasuredBefore  float64 `json:"measured_before_ms"`
	MeasuredAfter   float64 `json:"measured_after_ms"`
}

func spell(key string) string { return keys.Spell(key) }

func millis(d time.Duration) float64 { return round(float64(d) / float64(time.Millisecond)) }
