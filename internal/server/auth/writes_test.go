package auth

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func TestAChangeWaitsForTheWritesThatItForbidsAndNoOthers(t *testing.T) {
	for name, c := range map[string]struct {
		before []Edit
		edit   Edit
		waits  bool
	}{
		"her role":        {nil, RevokeRole("ann", "r"), true},
		"her deletion":    {nil, DeleteUser("ann"), true},
		"her password":    {nil, SetPassword("ann", nil), true},
		"her root":        {[]Edit{GrantRole("ann", Root)}, RevokeRole("ann", Root), true},
		"enabling":        {[]Edit{Disable}, Enable, true},
		"another user":    {[]Edit{AddUser("eve", nil)}, DeleteUser("eve"), false},
		"a needless role": {[]Edit{GrantRole("ann", Root)}, DeleteRole("r"), false},
		"disabling":       {nil, Disable, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := start(t, new(loneNode), nil).protect().change(many(1)).change(c.before...)
			const takes = 2 * openTerm
			began := time.Now()
			time.AfterFunc(takes, g.BeginWrite(func() Caller { return ann }).End)
			time.AfterFunc(time.Second, func() { g.BeginWrite(func() Caller { return ann }) }) // which the new rules judge
			if g.change(c.edit); time.Since(began) >= takes != c.waits || time.Since(began) > takes+time.Second {
				t.Errorf("%s: the change took %v", name, time.Since(began))
			}
		})
	}
}

// A besideSilent has a second member, which never answers.
type besideSilent struct{ *loneNode }

func (besideSilent) Confirm(context.Context, membership.Member) error { return kv.ErrUnavailable }

func (besideSilent) CurrentMembership(context.Context) (*membership.View, error) {
	return &membership.View{Members: []membership.Member{{ID: 1}, {ID: 2}}}, nil
}

func TestARevocationOutlastsTheWritesOfASilentNode(t *testing.T) {
	if knownbug.Fails(t, "bug-write-after-revocation.md", "may yet be applied") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		n := new(loneNode)
		silent := start(t, n, nil).protect().change(many(1))
		revoker := rig{NewGuard(besideSilent{n}, nil, silent.logger), t}
		go revoker.Run(t.Context())
		var ended atomic.Bool
		write := silent.BeginWrite(func() Caller { return ann })
		time.AfterFunc(6*time.Second, func() { ended.Store(true); write.End() })
		if revoker.change(DeleteUser("ann")); !ended.Load() {
			t.Error("the revocation has returned, and her write may yet be applied")
		}
	})
}
