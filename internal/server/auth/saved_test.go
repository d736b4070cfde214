package auth

import (
	"errors"
	"log/slog"
	"testing"
)

func TestANodeThatHasLostItsCopyPermitsNothingUntilItHasAnother(t *testing.T) {
	damaged := []byte{0xff}
	idle := NewIdleGuard(damaged, slog.New(slog.DiscardHandler))
	_, loginErr := idle.LoginLastKnown(t.Context(), Caller{}, Root, "guess")
	_, copyErr := idle.Copy()
	for _, err := range []error{idle.CheckLastKnown(t.Context(), Caller{}, AsRoot), loginErr, copyErr} {
		if !errors.Is(err, ErrLostCopy) {
			t.Errorf("got %v", err)
		}
	}
	open, protected := new(loneNode), new(loneNode)
	start(t, protected, nil).protect()
	for n, want := range map[*loneNode]error{open: nil, protected: ErrAnonymous} {
		if err := start(t, n, damaged).CheckLastKnown(t.Context(), Caller{}, AsRoot); !errors.Is(err, want) {
			t.Errorf("beside the system group it gave %v, want %v", err, want)
		}
	}
}

func TestANodeThatHasAdoptedARevocationNeverServesWithoutIt(t *testing.T) {
	original, behind := new(loneNode), new(loneNode)
	newest, err := start(t, original, nil).protect().change(many(2), Revoke("r", []byte(nthKey(0)), nil)).Copy()
	older, olderErr := start(t, behind, nil).protect().change(many(2)).Copy()
	if err != nil || olderErr != nil {
		t.Fatal(err, olderErr)
	}
	g := start(t, behind, older)
	for _, data := range [][]byte{newest, older} {
		if err := g.Adopt(data); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := g.Read(t.Context(), ann, readOf(0)); !errors.Is(err, ErrDenied) {
		t.Errorf("what was revoked gave %v", err)
	}
}
