// Package share divides what a node has little of among those who call it, so that none can take it from the others.
//
// What is soon given back is waited for, in a [Lane]. What may be kept for good is refused, by a [Pool].
package share

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"sync"
)

// A Party is who a call is charged to: the user that it has proved to be, or its connection while Auth is off. So more
// connections get a user no more. The zero value stands for all who have proved nothing.
type Party struct {
	User       string
	Connection uint64
}

// Hash stands for the party at other nodes.
func (p Party) Hash() uint32 {
	return crc32.ChecksumIEEE(binary.LittleEndian.AppendUint64([]byte(p.User), p.Connection))
}

// A Sender is where a call has come from.
type Sender struct {
	Party      Party
	Connection uint64
	Root       bool // Auth is on, and the user has that role
}

// timesLeft is how many times as much a party may have as it leaves for the others. So one that is alone gets seven eighths.
const timesLeft = 7

// A Pool counts what each party has of something. The zero value is empty, and is safe for concurrent use.
type Pool struct {
	// TimesLeft, if it is not zero, takes the place of the usual seven. It is set before any use.
	TimesLeft int

	mu    sync.Mutex
	held  map[Party]int
	total int
}

// CapacityFor returns the capacity of which a party that is alone may take so much.
func CapacityFor(alone int) int { return alone + (alone+timesLeft-1)/timesLeft }

// Take gives a party n more, unless that would leave the others too little of a capacity.
func (p *Pool) Take(who Party, n, capacity int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	fits := p.fits(who, n, capacity)
	if fits {
		p.add(who, n)
	}
	return fits
}

// Fits reports whether Take would succeed.
func (p *Pool) Fits(who Party, n, capacity int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.fits(who, n, capacity)
}

func (p *Pool) fits(who Party, n, capacity int) bool {
	return p.held[who]+n <= cmp.Or(p.TimesLeft, timesLeft)*(capacity-p.total-n)
}

// Add counts n more for a party, whatever is left, or gives some back if n is negative.
func (p *Pool) Add(who Party, n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.add(who, n)
}

func (p *Pool) add(who Party, n int) {
	if p.held == nil {
		p.held = make(map[Party]int)
	}
	p.total += n
	if held := p.held[who] + n; held != 0 {
		p.held[who] = held
	} else {
		delete(p.held, who)
	}
}

// Held returns what a party has, and how many parties have any.
func (p *Pool) Held(who Party) (own, parties int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.held[who], len(p.held)
}

// Total returns what all the parties have.
func (p *Pool) Total() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.total
}
