package chaos

import (
	"fmt"
	"time"
	"unicode"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// The keys are PREFIX/SHELF/ERA/NAME.
//
// A shelf is a prefix that can be pinned. In each era the load moves on to fresh keys on every
// shelf, which leaves the old ones to be found intact later, and keeps a write whose outcome is
// unknown from clouding a key for the rest of the run.
const (
	// Shelves is the number of shelves.
	Shelves = 6
	// forcedShelves are pinned at random. The rest are always left to the controller.
	forcedShelves = 4

	eraLength = 20 * time.Second

	// What each shelf holds in each era, besides receipts, which are written once.
	accounts  = 4
	registers = 16
	deletable = 4 // the first few registers
)

// Keys names the keys of one run.
type Keys struct{ Prefix string }

// Shelf returns the prefix of a shelf's keys.
func (k Keys) Shelf(shelf int) string { return fmt.Sprintf("%s%d/", k.Prefix, shelf) }

// shelves returns the keys of all the shelves.
func (k Keys) shelves() history.Span {
	return history.Span{Start: k.Shelf(0), End: under(k.Shelf(Shelves - 1)).End}
}

func (k Keys) era(shelf, era int) string { return fmt.Sprintf("%s%04d/", k.Shelf(shelf), era) }

func (k Keys) account(shelf, era, n int) string { return fmt.Sprintf("%sa%d", k.era(shelf, era), n) }

func (k Keys) register(shelf, era, n int) string { return fmt.Sprintf("%sr%02d", k.era(shelf, era), n) }

func (k Keys) receipt(shelf, era int, value string) string { return k.era(shelf, era) + "w" + value }

// lock returns the name of the lock, or of the election. Their keys are on no shelf.
func (k Keys) lock(n int) string { return k.Prefix + [...]string{"lock", "election"}[n] }

// sailings and bookings return the prefixes of the counts of places, and of the markers of one. They too are on no shelf.
func (k Keys) sailings() string { return k.Prefix + "sailing/" }

func (k Keys) bookings(sailing int) string {
	return fmt.Sprintf("%sreservation/%d/", k.Prefix, sailing)
}

// inside returns an unused key that is in a span and on a shelf, or "" if it finds none.
func (k Keys) inside(s history.Span, value string) string {
	for shelf := range Shelves {
		key := max(s.Start, k.Shelf(shelf)) + "!" + value
		if key < min(s.End, under(k.Shelf(shelf)).End) {
			return key
		}
	}
	return ""
}

// under returns the keys that begin with prefix, whose last byte must not be 0xff.
func under(prefix string) history.Span {
	end := []byte(prefix)
	end[len(end)-1]++
	return history.Span{Start: prefix, End: string(end)}
}

func only(key string) history.Span { return history.Span{Start: key, End: key + "\x00"} }

// everything holds any key that the admin API can spell.
var everything = history.Span{End: string(unicode.MaxRune)}
