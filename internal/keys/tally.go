package keys

// A Tally counts the sets that have been added to it, so that most questions of overlap with them
// can be answered without looking at each. The zero value is empty.
type Tally struct {
	points map[string]int
	ranges int
}

// Add counts a set in.
func (t *Tally) Add(set Set) { t.count(set, 1) }

// Remove counts out a set that was added.
func (t *Tally) Remove(set Set) { t.count(set, -1) }

func (t *Tally) count(set Set, change int) {
	for _, span := range set {
		if !span.IsPoint() {
			t.ranges += change
			continue
		}
		if t.points == nil {
			t.points = make(map[string]int)
		}
		if n := t.points[span.Start] + change; n == 0 {
			delete(t.points, span.Start)
		} else {
			t.points[span.Start] = n
		}
	}
}

// MayOverlap returns false only if set overlaps none of the sets counted.
func (t *Tally) MayOverlap(set Set) bool {
	if t.ranges > 0 || len(t.points) == 0 {
		return t.ranges > 0
	}
	for _, span := range set {
		if !span.IsPoint() || t.points[span.Start] > 0 {
			return true
		}
	}
	return false
}
