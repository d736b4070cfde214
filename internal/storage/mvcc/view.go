package mvcc

import (
	"io"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A View is the store as it was at one moment, whatever is written, collected, cleared or installed
// afterwards. It is for any one goroutine at a time, and holds on to disk space until it is closed.
type View struct {
	store  *Store
	pinned io.Closer // the reader's rows; nil if the store had already failed
	held   *epoch    // from before those were pinned
	reader reader
	meter  meter
}

var _ kv.Reader = (*View)(nil)

// View pins the store's present contents.
func (s *Store) View() *View {
	v := &View{store: s}
	if s.health.enter() != nil {
		return v
	}
	defer s.health.leave()
	if s.health.fail(s.backlog.drain()) != nil {
		return v
	}
	v.reader, v.held = s.present(), s.borrowed.hold()
	v.pin(s.db.NewSnapshot())
	v.reader.gaps = s.gaps.snapshot() // after the rows, so that every put among those has been cut out
	return v
}

func (v *View) pin(pinned rows) {
	v.pinned, v.reader.rows = pinned, pinned
	v.store.views.Store(v, nil)
}

// Close releases v. It may be repeated, and may follow the store's own Close.
func (v *View) Close() {
	if v.store.health.enter() != nil {
		return // the store's Close releases it
	}
	defer v.store.health.leave()
	v.release()
}

func (v *View) release() {
	if _, open := v.store.views.LoadAndDelete(v); open {
		_ = v.pinned.Close() // it can only repeat the error of a read
		v.held.release()
	}
}

// Get implements kv.Reader.
func (v *View) Get(key string, at kv.Revision) (kv.Record, bool, error) { return v.get(key, at, true) }

// Head implements kv.Reader.
func (v *View) Head(key string, at kv.Revision) (kv.Record, bool, error) {
	return v.get(key, at, false)
}

func (v *View) get(key string, at kv.Revision, withValue bool) (r kv.Record, found bool, err error) {
	err = v.store.health.do(func() error {
		r, found, err = v.reader.get(key, at, withValue)
		return err
	})
	v.reader.meter.read(seekSteps*BytesPerStep + len(r.Value))
	return r, found, v.reader.meter.result(err)
}

// Scan implements kv.Reader.
func (v *View) Scan(span keys.Span, at kv.Revision, visit visitor) error {
	return v.reader.meter.result(v.store.health.do(func() error { return v.reader.scan(span, at, visit) }))
}
