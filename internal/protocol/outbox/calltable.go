package outbox

// A callTable holds calls by their IDs. Those are consecutive, and most calls end in about the order in which they
// began. So they lie in a ring, which the processor's cache follows far better than it does a map.
type callTable struct {
	ring  []call           // by ID, modulo the length, which is a power of two
	held  int              // in the ring
	older map[uint64]*call // those that the ring has come round to
}

// find returns a call, or nil. The pointer lasts until the next add.
func (t *callTable) find(id uint64) *call {
	if len(t.ring) == 0 {
		return nil
	}
	if c := t.place(id); c.to != 0 && c.id == id {
		return c
	}
	return t.older[id]
}

func (t *callTable) place(id uint64) *call { return &t.ring[id&uint64(len(t.ring)-1)] }

// add takes a call whose ID is new.
func (t *callTable) add(c call) {
	const least, most = 16, 1 << 15
	if t.held >= len(t.ring)/4 && len(t.ring) < most {
		old := t.ring
		t.ring = make([]call, max(2*len(old), least))
		for _, c := range old {
			if c.to != 0 {
				*t.place(c.id) = c
			}
		}
	}
	place := t.place(c.id)
	if place.to == 0 {
		t.held++
	} else {
		if t.older == nil {
			t.older = make(map[uint64]*call)
		}
		t.older[place.id] = new(*place)
	}
	*place = c
}

// remove takes a call that find has returned.
func (t *callTable) remove(c *call) {
	if c == t.place(c.id) {
		*c, t.held = call{}, t.held-1
	} else {
		delete(t.older, c.id)
	}
}
