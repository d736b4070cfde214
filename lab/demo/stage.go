package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httputil"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/overview"
	"github.com/shapeshift-kv/shapeshift/lab/bench"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/report"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

const (
	closure  = "port-closure" // the phase that a visitor can call for
	maxMarks = 64
)

// State is the answer to GET /api/demo.
type State struct {
	Controls
	Phase string  `json:"phase"` // empty while the rows are loading
	Day   float64 `json:"day_s"`
	Marks []Mark  `json:"marks"`

	Baseline *Baseline `json:"baseline,omitempty"` // once the day has had traffic
}

// Controls is what a visitor has done to the day. POST /api/demo sets the fields that it gives.
type Controls struct {
	PortClosed bool   `json:"port_closed"`
	Cut        string `json:"cut"` // the one site that is cut off, if any
}

// A Mark is a moment at which the phase or the cut changed.
type Mark struct {
	Time  int64  `json:"time"` // in milliseconds since 1970
	Phase string `json:"phase"`
	Cut   string `json:"cut"`
}

// A stage is the running demo, as the dashboard sees it. It is safe for concurrent use.
type stage struct {
	sites  []string
	labDir string
	lab    cluster.File
	story  *story
	force  func(phase string) error
	// Nodes in two sites record the overview, so that one of them is never cut off.
	recorders [2]cluster.Node

	mu         sync.Mutex
	state      State
	comparison comparison
	shown      int // the recorder whose dashboard is served
}

func newStage(day *workload.Workload, lab *bench.Lab, story *story) *stage {
	s := &stage{sites: day.Sites, labDir: lab.Dir(), lab: cluster.File{Nodes: lab.Nodes}, story: story}
	s.state = State{Day: day.Duration().Seconds(), Marks: []Mark{}}
	for i := range s.recorders {
		s.recorders[i] = s.lab.InSite(day.Sites[i])[0]
	}
	return s
}

// advance is told of the clients' progress every second.
func (s *stage) advance(ctx context.Context, p bench.Progress) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var views [len(s.recorders)]overview.View
	for i, n := range s.recorders {
		path := fmt.Sprint("/api/overview?after=", int64(math.MaxInt64))
		_ = admin.Client{Addr: n.Admin}.Get(ctx, path, &views[i]) // the story can do without
	}
	if p.Stage != bench.Playing {
		return
	}
	s.mu.Lock()
	view := views[s.shown]
	s.mu.Unlock()
	second := survey(ctx, s.lab, view.Bands)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.comparison.add(time.Now(), second)
	if p.Phase != s.state.Phase {
		s.state.Phase = p.Phase
		s.markLocked()
		s.story.phase(p.Phase)
	}
	s.story.progress(p, view)
}

func (s *stage) beginDay() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.comparison.beginDay()
	s.story.beginDay()
}

func (s *stage) endDay(run *report.Run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.story.endDay(run)
	s.story.compare(s.comparison.today)
}

func (s *stage) markLocked() {
	marks := s.state.Marks[max(len(s.state.Marks)+1-maxMarks, 0):]
	s.state.Marks = append(marks, Mark{Time: time.Now().UnixMilli(), Phase: s.state.Phase, Cut: s.state.Cut})
}

// handler serves the controls, and passes everything else to a node.
func (s *stage) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /api/demo", s.serveState)
	mux.HandleFunc("POST /api/demo", s.serveControls)
	mux.Handle("/", &httputil.ReverseProxy{
		// The Host stays the page's, which the node compares with the Origin.
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme = "http" },
		Transport: s,
		ModifyResponse: func(r *http.Response) error {
			r.Header.Set("Shapeshift-Demo", "true") // tells the page that there are controls
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, "the node does not answer: "+err.Error(), http.StatusBadGateway)
		},
	})
	return admin.SameOriginOnly(nil, mux)
}

// RoundTrip sends a request to the recorder that is shown. If the visitor cuts that one off while it
// is working on a read, the read fails, and is made again at the recorder that has taken its place.
func (s *stage) RoundTrip(r *http.Request) (*http.Response, error) {
	for {
		asked, attempt := s.shownAddress(), r.Clone(r.Context())
		attempt.URL.Host = asked
		response, err := http.DefaultTransport.RoundTrip(attempt)
		refused := err == nil && response.StatusCode == http.StatusServiceUnavailable
		if !refused || r.Method != http.MethodGet || s.shownAddress() == asked {
			return response, err
		}
		response.Body.Close()
	}
}

func (s *stage) shownAddress() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.recorders[s.shown].Admin
}

func (s *stage) serveState(w http.ResponseWriter, _ *http.Request) {
	s.mu.Lock()
	state := s.state
	state.Baseline = s.comparison.baseline()
	s.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(state) // it fails only if the caller has gone
}

func (s *stage) serveControls(w http.ResponseWriter, r *http.Request) {
	var change struct {
		PortClosed *bool   `json:"port_closed"`
		Cut        *string `json:"cut"`
	}
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<10)).Decode(&change)
	if err == nil && change.Cut != nil {
		err = s.cut(context.WithoutCancel(r.Context()), *change.Cut)
	}
	if err == nil && change.PortClosed != nil {
		err = s.closePort(*change.PortClosed)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s.serveState(w, r)
}

func (s *stage) closePort(closed bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.PortClosed = closed
	if closed {
		return s.force(closure)
	}
	return s.force("")
}

// cut cuts off one site in place of any other, or none.
func (s *stage) cut(ctx context.Context, site string) error {
	if site != "" && !slices.Contains(s.sites, site) {
		return fmt.Errorf("no site is named %q; choose from %v", site, s.sites)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if site == s.state.Cut {
		return nil
	}
	defer s.markLocked()
	if s.state.Cut != "" {
		if _, err := cluster.Send(ctx, s.labDir, cluster.Command{Verb: "heal"}); err != nil {
			return err
		}
		s.story.healed(s.state.Cut)
		s.state.Cut = ""
	}
	if site == "" {
		return nil
	}
	if _, err := cluster.Send(ctx, s.labDir, cluster.Command{Verb: "cut", Target: site}); err != nil {
		return err
	}
	s.story.cut(site)
	s.state.Cut = site
	if s.recorders[s.shown].Site == site {
		s.shown = 1 - s.shown
	}
	return nil
}
