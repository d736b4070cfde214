package admin

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// mostRate keeps the arithmetic of rates in range.
const mostRate = 100_000_000

// A Quota is a user's class and rates. A rate is what each node takes in a second, and zero means no limit.
type Quota struct {
	User       string `json:"user"`
	Class      string `json:"class"`
	Operations int    `json:"operations"`
	WriteMiB   int    `json:"write_mib"`
}

// A QuotaRequest changes the parts of a Quota that it gives.
type QuotaRequest struct {
	User       string  `json:"user"`
	Class      *string `json:"class,omitempty"`
	Operations *int    `json:"operations,omitempty"`
	WriteMiB   *int    `json:"write_mib,omitempty"`
}

func (r QuotaRequest) check() error {
	if r.Class == nil && r.Operations == nil && r.WriteMiB == nil {
		return bad("nothing to set; give a class or a rate")
	}
	if r.Class != nil && *r.Class != "batch" && *r.Class != "normal" {
		return bad("class: give batch or normal")
	}
	for _, rate := range []*int{r.Operations, r.WriteMiB} {
		if rate != nil && (*rate < 0 || *rate > mostRate) {
			return bad("give a rate of up to %d, or 0 for no limit", mostRate)
		}
	}
	return nil
}

func (r QuotaRequest) apply(q *auth.Quota) {
	if r.Class != nil {
		q.Batch = *r.Class == "batch"
	}
	if r.Operations != nil {
		q.Operations = *r.Operations
	}
	if r.WriteMiB != nil {
		q.WriteMiB = *r.WriteMiB
	}
}

func (s *server) setQuota(ctx context.Context, l *loop.Loop, request QuotaRequest) ([]Quota, error) {
	if err := request.check(); err != nil {
		return nil, err
	}
	if !freshMembership(ctx, l).Active(version.RowChecksums) { // an older node would drop it when it next changed the users
		return nil, registry.Refusal("quotas need every node to be upgraded; then run `shapeshift finalize`")
	}
	caller := auth.Caller{Operator: true, Call: "/api/quotas/set"}
	err := s.Auth().Change(ctx, caller, auth.EditQuota(request.User, request.apply), "quota_of", request.User)
	if errors.Is(err, auth.ErrNoSuchUser) {
		return nil, bad("there is no user %.100q; add it with `etcdctl user add`", request.User)
	}
	if err != nil {
		return nil, err
	}
	return s.quotas(ctx, l)
}

// quotas lists the users who have one.
func (s *server) quotas(ctx context.Context, _ *loop.Loop) ([]Quota, error) {
	rules, err := s.Auth().Export(ctx)
	if err != nil {
		return nil, err
	}
	all := []Quota{}
	for _, name := range slices.Sorted(maps.Keys(rules.Users)) {
		if q := rules.Users[name].Quota; q != (auth.Quota{}) {
			listed := Quota{name, "normal", q.Operations, q.WriteMiB}
			if q.Batch {
				listed.Class = "batch"
			}
			all = append(all, listed)
		}
	}
	return all, nil
}

// PrintQuotas prints a table for people.
func PrintQuotas(w io.Writer, quotas []Quota) error {
	rate := func(n int) string {
		if n == 0 {
			return ""
		}
		return strconv.Itoa(n)
	}
	t := newTable(w, "USER", "CLASS", "OPERATIONS/S", "WRITE MiB/S")
	for _, q := range quotas {
		t.row(Quote(q.User), q.Class, rate(q.Operations), rate(q.WriteMiB))
	}
	return t.Flush()
}
