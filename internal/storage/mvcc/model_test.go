package mvcc

import (
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A model is what a store should hold, kept in the plainest way. It never collects anything.
type model struct {
	history map[string][]exported // oldest first; never modified in place
	states  map[plan.GroupID][]byte
}

func newModel() model { return model{map[string][]exported{}, map[plan.GroupID][]byte{}} }

func (m model) clone() model { return model{maps.Clone(m.history), maps.Clone(m.states)} }

func (m model) keysIn(span keys.Span) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.history)), func(key string) bool {
		return !span.Contains(key)
	})
}

func (m model) get(key string, at kv.Revision) (kv.Record, bool) {
	for _, v := range slices.Backward(m.history[key]) {
		if v.Modified <= at && v.tombstone {
			break
		} else if v.Modified <= at {
			return v.Record, true
		}
	}
	return kv.Record{}, false
}

func (m model) scan(span keys.Span, at kv.Revision) (records []kv.Record) {
	for _, key := range m.keysIn(span) {
		if r, ok := m.get(key, at); ok {
			records = append(records, r)
		}
	}
	return records
}

func (m model) versions(span keys.Span, from, upTo kv.Revision) (all []Version) {
	for _, key := range m.keysIn(span) {
		var until kv.Revision
		for _, v := range slices.Backward(m.history[key]) {
			if v.Modified > upTo {
				continue
			}
			if !v.tombstone && (until == 0 || until > max(from, v.Modified)) {
				all = append(all, Version{v.Record, until})
			}
			until = v.Modified
		}
	}
	return all
}

func (m model) add(v exported) { m.history[v.Key] = append(slices.Clip(m.history[v.Key]), v) }

func (m model) delete(span keys.Span, rev kv.Revision) {
	for _, r := range m.scan(span, rev-1) {
		m.add(exported{Record: kv.Record{Key: r.Key, Modified: rev}, tombstone: true})
	}
}

func (m model) save(c Change) {
	for _, span := range c.Clear {
		maps.DeleteFunc(m.history, func(key string, _ []exported) bool { return span.Contains(key) })
	}
	for _, group := range c.Forget {
		delete(m.states, group)
	}
	maps.Copy(m.states, c.States)
}

// adopt copies from source the versions of span up to a revision.
func (m model) adopt(source model, span keys.Span, upTo kv.Revision) {
	for _, key := range source.keysIn(span) {
		for _, v := range source.history[key] {
			if v.Modified <= upTo {
				m.add(v)
			}
		}
	}
}
