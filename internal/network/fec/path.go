package fec

import (
	"math"
	"sync"
	"time"
)

const (
	// The rate of loss is measured over about this many packets.
	lossMemory = 4000
	// Parity begins at the first rate, and ends at the second. To meet the onset of loss sooner, it also
	// begins after more than a few losses in about onsetMemory packets.
	lossyAbove, cleanBelow = 0.0025, 0.001
	fewLosses, onsetMemory = 3, 600
	// Parity is reckoned for at least this rate, as the measure lags when loss begins.
	leastLoss = 0.01

	// A path is congested if in one period most round trips met a queue, or loss was surely over heavyLoss.
	// The second catches a full link with no buffer, where parity itself soon makes loss that heavy.
	period    = 500 * time.Millisecond
	heavyLoss = 0.1

	// Congestion suspends parity for a time, which doubles if it returns within the longest.
	firstBackOff, longestBackOff = time.Second, 32 * time.Second
)

// A Path is the way from this node to one site. Its Senders pool what they see, since most send too
// little to measure loss alone. The zero value is a clean path.
//
// It is also a circuit breaker. Loss from congestion must be answered with less traffic, as TCP does,
// and never with parity.
type Path struct {
	mu         sync.Mutex
	sent, lost float64 // fading
	justLost   float64 // fading sooner
	lossy      bool

	// The present period.
	began                  time.Time
	periodSent, periodLost float64
	queued                 int // the round trips that met a queue, less those that did not

	backOff  time.Duration
	resumeAt time.Time

	datagrams, resent int64
}

// Stats describes a Path.
type Stats struct {
	Loss      float64 // the share of recent packets that were lost
	Protected bool    // its Senders use parity, if their datagrams get through
	Datagrams int64   // total bytes sent in datagrams
	Resent    int64   // total bytes that went in datagrams, and then again on a connection
}

// Stats describes the path as it is now.
func (p *Path) Stats() Stats {
	_, protected := p.protection(time.Now())
	p.mu.Lock()
	defer p.mu.Unlock()
	return Stats{Loss: p.loss(), Protected: protected, Datagrams: p.datagrams, Resent: p.resent}
}

func (p *Path) loss() float64 { return max(p.lost, 0) / max(p.sent, 1) }

// protection reports whether to use parity, and for what rate of loss.
func (p *Path) protection(now time.Time) (loss float64, wanted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(max(p.loss(), leastLoss), heavyLoss), p.lossy && !now.Before(p.resumeAt)
}

// notePackets counts packets of either kind. Lost is negative if some have turned up after all.
func (p *Path) notePackets(now time.Time, sent, lost int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.periodSent, p.periodLost = p.periodSent+float64(sent), p.periodLost+float64(lost)
	p.judge(now)
	fade := math.Exp(-float64(sent) / lossMemory)
	p.sent, p.lost = p.sent*fade+float64(sent), p.lost*fade+float64(lost)
	p.justLost = p.justLost*math.Exp(-float64(sent)/onsetMemory) + float64(lost)
	p.lossy = p.justLost > fewLosses || p.loss() >= lossyAbove && p.lost > fewLosses || p.lossy && p.loss() >= cleanBelow
}

func (p *Path) noteRoundTrip(queued bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if queued {
		p.queued++
	} else {
		p.queued--
	}
}

func (p *Path) noteBytes(datagrams, resent int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.datagrams, p.resent = p.datagrams+int64(datagrams), p.resent+int64(resent)
}

// judge looks for congestion, and ends the period if it finds some or the time is up.
func (p *Path) judge(now time.Time) {
	over := now.Sub(p.began) >= period
	// One late round trip proves nothing, and chance alone varies a count by about its square root.
	limit := heavyLoss * p.periodSent
	congested := over && p.queued > 1 || p.periodLost > limit+3*math.Sqrt(limit)+2
	if congested && p.lossy && !now.Before(p.resumeAt) {
		if now.Sub(p.resumeAt) > longestBackOff {
			p.backOff = 0
		}
		p.backOff = min(max(2*p.backOff, firstBackOff), longestBackOff)
		p.resumeAt = now.Add(p.backOff)
	}
	if over || congested {
		p.began, p.periodSent, p.periodLost, p.queued = now, 0, 0, 0
	}
}
