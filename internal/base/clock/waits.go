package clock

import "time"

// Waits is a tally of the times that something has had to wait.
type Waits struct {
	Count int
	Total time.Duration
}

// Note counts one wait, unless it took no time.
func (w *Waits) Note(took time.Duration) {
	if took > 0 {
		w.Count, w.Total = w.Count+1, w.Total+took
	}
}

// Collect moves another tally into this one.
func (w *Waits) Collect(from *Waits) {
	w.Count, w.Total, *from = w.Count+from.Count, w.Total+from.Total, Waits{}
}
