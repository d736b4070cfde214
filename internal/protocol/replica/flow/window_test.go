package flow

import "testing"

// streaming returns a window whose follower has entry 10, with the appends up to 20, 30 and 40 in flight.
func streaming() *window {
	f := new(window)
	f.restart(10)
	f.noteAcknowledged(10)
	for range 3 {
		f.noteSent(10, 100)
	}
	return f
}

func TestOneLostAppendRestartsAWindowOnce(t *testing.T) {
	f := streaming()
	if !f.noteRejected(20, 10) || f.sent != 10 || f.bytes != 0 {
		t.Fatalf("after the first rejection: %+v", f)
	}
	f.noteSent(20, 200)
	if f.noteRejected(30, 10) || f.sent != 30 {
		t.Fatalf("the rejection of the next append was taken for news: %+v", f)
	}
	if f.noteAcknowledged(30); f.probing || f.bytes != 0 || f.noteRejected(20, 10) {
		t.Errorf("after the second sending was acknowledged: %+v", f)
	}
}

func TestAWindowSkipsWhatAFollowerTurnsOutToHave(t *testing.T) {
	f := streaming()
	f.rewind()
	f.noteSent(10, 100)
	if f.noteAcknowledged(40); f.sent != 40 || f.probing || len(f.inflight) > 0 {
		t.Errorf("%+v", f)
	}
}

// Otherwise a window would be stuck once the log had been trimmed past its lost probe.
func TestTheAnswerToAQuestionEndsAProbeThatWasLost(t *testing.T) {
	f := new(window)
	f.restart(10)
	f.noteSent(10, 100)
	f.noteAsked(20)
	if !f.noteRejected(20, 5) || f.sent != 5 {
		t.Errorf("%+v", f)
	}
}
