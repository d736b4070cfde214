package invariant

import "testing"

func caught(f func()) (cause any) {
	defer func() { cause = recover() }()
	f()
	return nil
}

func TestOnlyAViolationPanics(t *testing.T) {
	if cause := caught(func() { Check(true, "all is well") }); cause != nil {
		t.Errorf("a check that holds panicked with %v", cause)
	}
	if cause := caught(func() { Check(false, "x < y") }); cause != Violation("x < y") {
		t.Errorf("a check that fails panicked with %v", cause)
	}
}

func TestAHandlerThatReturnsDoesNotLetTheCallerGoOn(t *testing.T) {
	var handled error
	SetHandler(func(v Violation) { handled = v })
	defer SetHandler(nil)
	cause := caught(func() { Failf("applied %d", 7) })
	if cause == nil || handled == nil || handled.Error() != "broken invariant: applied 7" {
		t.Errorf("the handler got %v, and the panic was %v", handled, cause)
	}
}
