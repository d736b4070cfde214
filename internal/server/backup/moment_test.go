package backup

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
)

var noon = time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC)

func afterNoon(seconds int) time.Time { return noon.Add(time.Duration(seconds) * time.Second) }

// storedAt returns a backup with no history and no reading of the clocks, as the last release made them. It began, and
// took its revision, some seconds after noon.
func storedAt(began, took int, parent string) *Stored {
	s := &Stored{ID: afterNoon(began).Format(idTime) + "-AAAAAAAA", Parent: parent}
	s.Cluster, s.Time, s.Revision = "cluster", afterNoon(began), int64(clock.FromTime(afterNoon(took)))
	return s
}

func destinationWith(t *testing.T, all ...*Stored) destination {
	d, err := open(bucket.Location{Path: t.TempDir()})
	for i := 0; err == nil && i < len(all); i++ {
		err = d.writeManifest(t.Context(), all[i])
	}
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestTheNewestBackupHasTheHighestRevision(t *testing.T) {
	full := storedAt(0, 0, "")
	slow, quick := storedAt(10, 13, full.ID), storedAt(11, 11, full.ID)
	d := destinationWith(t, full, slow, quick)
	if _, s, err := d.chain(t.Context(), Moment{}); err != nil || s.Revision != slow.Revision {
		t.Errorf("a restore takes revision %d (%v), want %d", s.Revision, err, slow.Revision)
	}
	if parent, err := d.newest(t.Context(), full.Cluster); err != nil || parent.ID != slow.ID {
		t.Errorf("the next backup builds on %s (%v), want %s", parent.ID, err, slow.ID)
	}
}

func TestABackupWhoseManifestIsLostIsNotPassedOver(t *testing.T) {
	full, lost := storedAt(10, 10, ""), storedAt(20, 20, "").ID
	for _, c := range []struct {
		files   []string
		refused bool
	}{
		{[]string{lost + "/PIECE"}, true},
		{[]string{lost + ".empty"}, true},
		{[]string{lost + "/PIECE", lost + begunSuffix}, false},
		{[]string{storedAt(0, 0, "").ID + "/PIECE"}, false},
	} {
		d := destinationWith(t, full)
		for _, name := range c.files {
			if err := d.Put(t.Context(), name, nil); err != nil {
				t.Fatal(err)
			}
		}
		_, _, err := d.chain(t.Context(), Moment{})
		if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), lost+manifestSuffix) {
			t.Errorf("with %v the newest backup gives %v", c.files, err)
		}
		if _, _, err := d.chain(t.Context(), Moment{ID: full.ID}); err != nil {
			t.Errorf("with %v the sound backup gives %v", c.files, err)
		}
	}
}

func TestATimeIsNotShiftedByAnOldBackupThatWasSlow(t *testing.T) {
	for _, delays := range [][2]int{{0, 3}, {3, 0}, {3, 3}} {
		full := storedAt(0, delays[0], "")
		d := destinationWith(t, full, storedAt(60, 60+delays[1], full.ID))
		_, s, err := d.chain(t.Context(), Moment{Time: afterNoon(30)})
		if off := s.Revision - int64(clock.FromTime(afterNoon(30))); err != nil || max(off, -off) > int64(clock.Revisions(time.Millisecond)) {
			t.Errorf("with delays of %v s the revision is out by %d (%v)", delays, off, err)
		}
	}
}

func TestAMomentBetweenOldBackupsPermitsNoSiteThatWasBarred(t *testing.T) {
	policies := func(text string) (all []admin.Policy) {
		for _, word := range strings.Fields(text) {
			prefix, sites, _ := strings.Cut(word, "=")
			p := admin.Policy{Prefix: admin.Quote(prefix)}
			for _, site := range sites {
				p.Sites = append(p.Sites, plan.Site(site))
			}
			all = append(all, p)
		}
		return all
	}
	for _, c := range []struct {
		before, after, want string
		doubts              int
	}{
		{"", "eu/=abc", "eu/=abc us/=", 0},
		{"eu/=abc", "", "eu/=abc", 0},
		{"eu/=abc", "eu/=abc eu/x/=abcd", "eu/x/=abc", 0},
		{"eu/=abc", "eu/=abc eu/x/=bcd", "eu/x/=abc", 1},
		{"eu/=abcd", "eu/=cde", "eu/=abcd", 1},
		{"eu/=abcd", "eu/=bcde", "eu/=bcd", 1},
		{"eu/x/=abcd", "eu/=abc", "eu/=abc eu/x/=abc", 0},
		{"", "eu/=abc eu/x/=bcd", "eu/=abc eu/x/=bcd", 0},
	} {
		t.Run(fmt.Sprint(c.before, " to ", c.after), func(t *testing.T) {
			full := storedAt(0, 0, "")
			next := storedAt(60, 60, full.ID)
			full.Policies, next.Policies = policies(c.before), policies(c.after)
			_, s, err := destinationWith(t, full, next).chain(t.Context(), Moment{Revision: full.Revision + 1})
			if err != nil || len(s.Doubts) != c.doubts {
				t.Errorf("got %v, and the doubts %q", err, s.Doubts)
			}
			table, _ := admin.SitesOf(s.Policies)
			for _, want := range policies(c.want) {
				if got := table.For(keys.User(string(want.Prefix))).Sites; !slices.Equal(got, want.Sites) {
					t.Errorf("%s has the sites %v, want %v", want.Prefix, got, want.Sites)
				}
			}
		})
	}
}

func TestALeaseThatOldBackupsDoNotListIsKeptAndNamed(t *testing.T) {
	const regranted, unlisted = 1, 0xabc
	full := storedAt(0, 0, "")
	next := storedAt(60, 60, full.ID)
	full.Leases, next.Leases = []ttl.Saved{{Lease: ttl.Lease{ID: regranted, TTL: 5}}}, []ttl.Saved{{Lease: ttl.Lease{ID: regranted, TTL: 500}}}
	_, s, err := destinationWith(t, full, next).chain(t.Context(), Moment{Revision: full.Revision + 1})
	got, want := []int64{s.ttlOf(regranted), s.ttlOf(unlisted)}, []int64{500, ttl.MaxTTL}
	if err != nil || !slices.Equal(got, want) || len(s.Doubts) != 1 || !strings.Contains(s.Doubts[0], "0abc") {
		t.Errorf("the TTLs are %v, want %v; the doubts are %q (%v)", got, want, s.Doubts, err)
	}
}

func TestAMomentAfterAPartialBackupHasItsUsers(t *testing.T) {
	full, partial := storedAt(0, 0, ""), storedAt(30, 30, "")
	full.Auth = &auth.Rules{Users: map[string]auth.User{"ann": {}, "eve": {}}}
	partial.Auth, partial.Omissions = &auth.Rules{Users: map[string]auth.User{"ann": {}}}, []Omission{{rangeOf(keys.Clients), "down"}}
	next := storedAt(60, 60, full.ID)
	next.Auth = full.Auth
	d := destinationWith(t, full, partial, next)
	for revision, want := range map[int64]int{partial.Revision - 1: 2, partial.Revision + 1: 1} {
		if _, s, err := d.chain(t.Context(), Moment{Revision: revision}); err != nil || len(s.Auth.Users) != want {
			t.Errorf("the rules are %+v (%v), want %d users", s.Auth, err, want)
		}
	}
}

func TestAMomentBetweenOldBackupsHasNothingThatMayHaveBeenRevoked(t *testing.T) {
	a, b := auth.Permission{Key: []byte("a")}, auth.Permission{Key: []byte("b")}
	root := auth.User{Roles: []string{auth.Root}}
	full := storedAt(0, 0, "")
	next := storedAt(60, 60, full.ID)
	full.Auth = &auth.Rules{
		Enabled: true, Roles: map[string][]auth.Permission{"gone": {a}, "kept": {a, b}},
		Users: map[string]auth.User{auth.Root: root, "eve": {}, "ann": {Hash: []byte("old"), Roles: []string{"gone", "kept"}}},
	}
	next.Auth = &auth.Rules{
		Roles: map[string][]auth.Permission{"kept": {b}, "new": {a}},
		Users: map[string]auth.User{"bob": {}, "ann": {Hash: []byte("new"), Roles: []string{"kept", "new"}}},
	}
	want := &auth.Rules{
		Enabled: true, Roles: map[string][]auth.Permission{"kept": {b}},
		Users: map[string]auth.User{auth.Root: root, "ann": {Hash: []byte("new"), Roles: []string{"kept"}}},
	}
	_, s, err := destinationWith(t, full, next).chain(t.Context(), Moment{Revision: full.Revision + 1})
	if err != nil || !reflect.DeepEqual(s.Auth, want) || len(s.Doubts) != 1 || !strings.Contains(s.Doubts[0], `"eve"`) {
		t.Errorf("the rules are %+v, with the doubts %q (%v)", s.Auth, s.Doubts, err)
	}
}
