package datadir

import (
	"bytes"
	"os"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

func TestLostRulesAreNotTakenForNone(t *testing.T) {
	if codec.Unmarshal(lostAuth, new(membership.View)) == nil {
		t.Fatal("what stands for a lost copy decodes")
	}
	rules := []byte("rules")
	for name, spoil := range map[string]func(path string) error{
		"missing": os.Remove,
		"empty":   func(path string) error { return os.Truncate(path, 0) },
		"changed": func(path string) error { return os.WriteFile(path, []byte("1234rules"), 0o600) },
	} {
		d := open(t, t.TempDir())
		must(t, d.Begin(identity(1), new(membership.View), rules, func(Paths) error { return nil }))
		expect := func(when string, want []byte, wantMended bool) {
			t.Helper()
			before := d.Auth()
			mended, err := d.MendAuth()
			if after := d.Auth(); err != nil || mended != wantMended || !bytes.Equal(before, want) || !bytes.Equal(after, want) {
				t.Errorf("%s, %s: got %q, and %q after mending gave %v, %v", name, when, before, after, mended, err)
			}
		}
		first, spare := d.at(currentName, authName), d.at(currentName, spareAuthName)
		expect("neither", rules, false)
		must(t, spoil(first))
		if name == "changed" {
			expect("the first", rules, true)
		} else { // nothing shows that the spare is up to date
			expect("the first", lostAuth, false)
			must(t, d.SaveAuth(rules))
		}
		must(t, spoil(spare))
		expect("the spare", rules, true)
		must(t, spoil(first))
		must(t, spoil(spare))
		expect("both", lostAuth, false)
		must(t, os.WriteFile(d.at(currentName, authOffName), nil, 0o600))
		expect("on the operator's word", nil, true)
		must(t, spoil(first))
		must(t, spoil(spare))
		expect("both, once that word has been used", lostAuth, false)
	}
}

func TestADirectoryThatNeverHadRulesSavedHasNone(t *testing.T) {
	d := open(t, t.TempDir())
	begin(t, d, 1)
	remove := func() {
		must(t, os.Remove(d.at(currentName, authName)))
		must(t, os.Remove(d.at(currentName, spareAuthName)))
	}
	remove()
	path := d.at(currentName, identityName)
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, bytes.Replace(text, []byte(",\n  \"keeps_auth\": true"), nil, 1), 0o600))
	if damaged, err := d.MendAuth(); damaged || err != nil || len(d.Auth()) > 0 {
		t.Fatalf("got %q, %v, %v", d.Auth(), damaged, err)
	}
	if remove(); !bytes.Equal(d.Auth(), lostAuth) {
		t.Errorf("once they have been saved, their loss gives %q", d.Auth())
	}
}

// An older build has saved newer rules, in the first file alone.
func TestAStaleSpareIsNotTakenForTheRules(t *testing.T) {
	for _, stale := range []string{"", "older rules"} {
		d := open(t, t.TempDir())
		must(t, d.Begin(identity(1), new(membership.View), []byte(stale), func(Paths) error { return nil }))
		first := d.at(currentName, authName)
		must(t, d.writeChecked(first, []byte("newer rules")))
		must(t, os.Truncate(first, 4))
		if got := d.Auth(); !bytes.Equal(got, lostAuth) {
			t.Errorf("the rules are %q", got)
		}
	}
}
