package admin

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// An InitRequest has a node that is waiting for a cluster found one.
type InitRequest struct {
	Sites []plan.Site `json:"sites,omitempty"` // all that the cluster is to have
	Force bool        `json:"force,omitempty"` // even if some --join addresses or sites do not answer
	// Replace lists the IDs of clusters that the nodes have been in, and whose data is given up.
	Replace []string `json:"replace,omitempty"`
}

// ErrNoSites refuses an init that lists no sites. Nothing else could show that a site is missing or mistyped.
const ErrNoSites = registry.Refusal("init needs --sites, with every site that the cluster is to have")

// Founded describes a new cluster.
type Founded struct {
	Cluster string               `json:"cluster"`
	Nodes   map[string]plan.Site `json:"nodes"` // those that the founder has asked, and itself
	Sites   []plan.Site          `json:"sites"`
	Waiting string               `json:"waiting,omitempty"` // why it does not serve yet
}

// A SiteRequest names a site.
type SiteRequest struct {
	Site plan.Site `json:"site"`
}

// initialize is the one change that is made while the node has no loop.
func (s *server) initialize(w http.ResponseWriter, r *http.Request) {
	var request InitRequest
	if decode(w, r, &request) {
		answer, err := s.Init(r.Context(), request)
		respond(w, answer, err)
	}
}

func addSite(ctx context.Context, l *loop.Loop, request SiteRequest) error {
	return registry.Registry{Node: l}.DeclareSites(ctx, []plan.Site{request.Site})
}

// PrintFounded prints a summary and a table for people.
func PrintFounded(w io.Writer, f Founded) error {
	fmt.Fprintf(w, "Founded cluster %s. These nodes, and any others that name them in --join, now join it:\n\n", f.Cluster)
	t := newTable(w, "NAME", "SITE")
	for _, name := range slices.Sorted(maps.Keys(f.Nodes)) {
		t.row(name, f.Nodes[name])
	}
	err := t.Flush()
	fmt.Fprintf(w, "\nIts sites are %q. A node of any other waits for `shapeshift site add`.\n", f.Sites)
	if f.Waiting != "" {
		fmt.Fprintf(w, "\nIt does not serve yet, as %s. Start nodes there.\n", f.Waiting)
	}
	return err
}

// recoverTimeout leaves time for large survivors to restart, as they do to found a new store.
const recoverTimeout = 15 * time.Minute

// startAndRecover is a recovery, which may first have to let the node start.
func (s *server) startAndRecover(w http.ResponseWriter, r *http.Request) {
	var request RecoverRequest
	if !decode(w, r, &request) {
		return
	}
	if err := request.Check(); err != nil {
		respond(w, nil, err)
		return
	}
	if request.Apply || request.NoDiskWasRestored {
		ctx, cancel := context.WithTimeout(r.Context(), timeout)
		defer cancel()
		if err := s.StartAlone(ctx); err != nil {
			respond(w, nil, err)
			return
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), recoverTimeout)
	defer cancel()
	answer, err := s.recover(ctx, request, func(rules []byte) error {
		if err := s.Auth().Adopt(rules); err != nil {
			return err
		}
		return s.checkRoot(r)
	})
	if auth.IsRefusal(err) { // which rootOnly now repeats, with its advice
		s.rootOnly(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { respond(w, nil, err) })).ServeHTTP(w, r)
		return
	}
	respond(w, answer, err)
}
