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
	// points serves one get after another, since to open a cursor costs as much as a find. It holds on to Pebble's
	// memtables, so it is kept only while the view has an allowance left. A view with none may wait for long.
	points cursor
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
		_ = v.closePoints(nil)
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
		if v.points.Iterator == nil {
			if v.points, err = v.reader.openPoints(); err != nil {
				return err
			}
		}
		r, found, err = v.reader.get(&v.points, key, at, withValue)
		v.reader.meter.read(seekSteps*BytesPerStep + len(r.Value))
		return v.endRead(err)
	})
	return r, found, v.reader.meter.result(err)
}

// endRead closes the cursor of the gets, unless more may follow at once.
func (v *View) endRead(err error) error {
	if err != nil || v.reader.meter == nil || v.reader.meter.spent() {
		return v.closePoints(err)
	}
	return nil
}

func (v *View) closePoints(err error) error {
	if v.points.Iterator != nil {
		err = v.points.close(err)
		v.points = cursor{}
	}
	return err
}

// Scan implements kv.Reader.
func (v *View) Scan(span keys.Span, at kv.Revision, visit visitor) error {
	return v.reader.meter.result(v.store.health.do(func() error { return v.endRead(v.reader.scan(span, at, visit)) }))
}
