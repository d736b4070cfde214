package history

import (
	"strings"
	"testing"
)

func TestASailingMustSellOutExactly(t *testing.T) {
	for want, spoil := range map[string]func(*Sailing){
		"":                     func(*Sailing) {},
		"leave -1 places":      func(s *Sailing) { s.Bookings[2], s.Puts = Booking{Places: 1, Made: 30, Found: 30}, 4 },
		"the count is -1":      func(s *Sailing) { s.Left = -1 },
		"after 3 adds":         func(s *Sailing) { s.Puts = 4 },
		"not as it was":        func(s *Sailing) { s.Bookings[0].Made = 11 },
		"while there was room": func(s *Sailing) { s.Bookings[2].Refused = 19 },
	} {
		s := Sailing{Places: 3, Puts: 3, Bookings: []Booking{
			{Places: 2, Made: 10, Found: 10}, {Places: 1, Made: 20, Found: 20}, {Places: 1, Refused: 20}, {Places: 2, Refused: 15},
		}}
		spoil(&s)
		var v Verdict
		(&History{Sailings: []Sailing{s}}).checkSailings(&v)
		if got := strings.Join(v.Examples, "\n"); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
