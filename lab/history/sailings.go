package history

import (
	"cmp"
	"fmt"
	"slices"
)

// A Sailing is a count of places that clients took by adds, from every site at once, until each was refused a single one.
type Sailing struct {
	Key      string    `json:"key"`
	Places   int64     `json:"places"`
	Start    Time      `json:"start"`
	End      Time      `json:"end"`
	Bookings []Booking `json:"bookings"`
	// Left and Puts are the key's value and version in the end.
	Left int64 `json:"left"`
	Puts int64 `json:"puts"`
}

// A Booking takes some places and puts a marker, on condition that there is none. It was sent until it had an answer.
type Booking struct {
	Places int64 `json:"places"`
	// Made is the revision that the answer gave it, whether in its header or as that of a marker from an earlier attempt.
	Made    int64 `json:"made,omitempty"`
	Refused int64 `json:"refused,omitempty"` // the revision of an answer that had no room for it
	Found   int64 `json:"found,omitempty"`   // the revision of its marker in the end
}

func (s Sailing) String() string {
	return fmt.Sprintf("%s, with %d places, booked from %v to %v", s.Key, s.Places, s.Start, s.End)
}

// leftAt returns the places that the bookings up to a revision have left.
func (s Sailing) leftAt(revision int64) int64 {
	left := s.Places
	for _, b := range s.Bookings {
		if b.Found != 0 && b.Found <= revision {
			left -= b.Places
		}
	}
	return left
}

// checkSailings leaves out those that overlap a recovery which lost writes.
func (h *History) checkSailings(v *Verdict) {
	for _, s := range h.Sailings {
		if h.era(s.Start, s.End) < 0 {
			continue
		}
		puts := int64(1)
		for _, b := range s.Bookings {
			v.Checked++
			puts += min(b.Found, 1)
			switch {
			case b.Made != b.Found:
				v.violate(fmt.Sprintf("a booking is not as it was answered: %+v", b), s.String())
			case b.Refused != 0 && s.leftAt(b.Refused) >= b.Places:
				v.violate(fmt.Sprintf("a booking was refused while there was room: %+v", b), s.String())
			}
		}
		last := slices.MaxFunc(s.Bookings, func(a, b Booking) int { return cmp.Compare(a.Found, b.Found) })
		if left := s.leftAt(last.Found); left != 0 || s.Left != 0 || s.Puts != puts {
			v.violate(fmt.Sprintf("%d bookings leave %d places, and the count is %d after %d adds", puts-1, left, s.Left, s.Puts-1), s.String())
		}
	}
}
