package model

import (
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// This file prices a plan by the bytes that it puts on links. A queue on a link is a cliff: there is next to
// none at 95% of its capacity, and at 101% it grows without end. So bytes are not turned into latency. They
// are free while there is room, they are a limit on what may be chosen, and near the cliff they have a price.

const (
	// Groups come to a link until foreground traffic takes this share of it, and leave above Crowded. The gap
	// keeps them from coming and going.
	Admitted, Crowded = 0.85, 0.93
	// A group reserves twice what it would add, but no more than this share of the link besides. So the last of
	// the room goes to small groups, whose bytes are likely to be worth more.
	greatestMargin = 0.08
	// What it would add to a site's outgoing traffic must fit this many times over. A replica behind a full link is
	// simply spared. But a leader multiplies any surge by its followers, delays every site, and must leave through its
	// own queue. And plans change when traffic does, which is when the measurements are furthest behind.
	surge = 4
	// Bytes that take less than this share of a link are not worth sparing it until it is crowded.
	slightShare = 0.01

	// A byte on a crowded link costs this many milliseconds of latency, doubled for each step of pressure. So
	// the groups that lose least for each byte that they save leave first.
	firstPrice  = 1.0 / 1000
	MaxPressure = 12

	// The bytes that go with each operation, besides its keys and values.
	readRequest, readOverhead, writeOverhead, sharedOverhead = 60, 60, 90, 250
)

// A Link is what a site can receive from, and send to, all other sites together.
type Link struct{ In, Out Pipe }

// A Pipe is one direction of a link. Rates are in bytes a second.
type Pipe struct {
	Capacity float64 // zero if no limit is known, and then the rest is zero too
	Used     float64 // by foreground traffic, which is all that somebody waits for
	Pressure uint8   // zero unless it is crowded; it rises for as long as that lasts
	// Pace is the most that one node may send another in the background, or zero for as much as it can.
	Pace float64
	// Presumed says that it has not been seen full, and its capacity is that of the other direction.
	Presumed bool
}

// Known reports whether the pipe has a known limit.
func (p Pipe) Known() bool { return p.Capacity > 0 }

// Room returns how many more bytes a second may be admitted.
func (p Pipe) Room() float64 {
	if !p.Known() {
		return math.Inf(1)
	}
	return Admitted*p.Capacity - p.Used
}

// RoomFor returns the room that it takes in each direction to go from one transfer to another.
func (l Link) RoomFor(from, to Transfer) (room Transfer) {
	if added := to.In - from.In; added > 0 && l.In.Known() {
		room.In = added + min(added, greatestMargin*l.In.Capacity)
	}
	if added := to.Out - from.Out; added > 0 && l.Out.Known() {
		room.Out = surge * added
	}
	return room
}

// Slight reports whether so many bytes a second make no difference to the pipe.
func (p Pipe) Slight(bytes float64) bool { return bytes < slightShare*p.Capacity && p.Pressure == 0 }

// Price returns the latency that it is worth to keep one byte off the pipe.
func (p Pipe) Price() float64 {
	if p.Pressure == 0 {
		return 0
	}
	return math.Ldexp(firstPrice, int(min(p.Pressure, MaxPressure))-1)
}

// Thin returns the sites that are known to be able to receive, and to send, only so much.
func (w *World) Thin() (in, out Sites) {
	for site, link := range w.Links {
		if link.In.Known() {
			in |= Only(site)
		}
		if link.Out.Known() {
			out |= Only(site)
		}
	}
	return in, out
}

// Crowded returns the sites whose links are crowded, in either direction.
func (w *World) Crowded() (sites Sites) {
	for site, link := range w.Links {
		if link.In.Pressure > 0 || link.Out.Pressure > 0 {
			sites |= Only(site)
		}
	}
	return sites
}

// A Transfer is the bytes a second that a group has one site receive and send.
type Transfer struct{ In, Out float64 }

// Written returns the bytes a second that one site's writes add to the log.
func (d *Demand) Written(site int) float64 {
	if site >= len(d.Sizes) {
		return 0
	}
	rates, sizes := d.Rates[site], d.Sizes[site]
	return rates.Writes*(sizes.Writes+writeOverhead) + rates.Shared*(sizes.Shared+sharedOverhead)
}

// Logged returns the bytes a second that each replica must be sent.
func (d *Demand) Logged() (bytes float64) {
	for site := range d.Sizes {
		bytes += d.Written(site)
	}
	return bytes
}

// Fetched returns the bytes a second that a site receives if it reads from another.
func (d *Demand) Fetched(site int) float64 {
	if site >= len(d.Sizes) {
		return 0
	}
	return d.Rates[site].Reads * (d.Sizes[site].Reads + readOverhead)
}

// Transfers returns the foreground traffic of each site under a choice.
func (m *Model) Transfers(c Choice) []Transfer {
	transfers := make([]Transfer, len(m.World.Names))
	send := func(from, to int, bytes float64) {
		if from != to {
			transfers[from].Out += bytes
			transfers[to].In += bytes
		}
	}
	readers, voters, logged := m.Readers(c), m.voters(c), m.Demand.Logged()
	for site := range transfers {
		send(site, c.Leader, m.Demand.Written(site))
		switch {
		case (readers | voters).Has(site):
			send(c.Leader, site, logged)
		case m.Bounds.Live.Has(site): // a leader with a thin link has another replica feed its learners
			transfers[site].In += logged
		}
		server := c.Leader
		if readers != 0 {
			server, _ = m.nearestReader(site, c.Leader, readers)
		} else if m.Bounds.Live.Has(site) {
			server = site // a quorum read takes the value from the site's own replica
		}
		send(site, server, m.Demand.Rates[site].Reads*readRequest)
		send(server, site, m.Demand.Fetched(site))
	}
	return transfers
}

// voters returns the sites whose votes a choice counts on. They are those that are live, unless too few are.
func (m *Model) voters(c Choice) Sites {
	want := m.Bounds.Sites.Len()
	if c.Protocol == plan.Owner || c.Protocol == plan.Subset {
		want = min(want, m.Bounds.Voters)
	}
	var room [2][8]int
	var voters Sites
	for _, site := range m.World.Nearest(room[0][:0], c.Leader, m.Bounds.Live) {
		if voters.Len() < want {
			voters |= Only(site)
		}
	}
	for _, site := range m.World.Nearest(room[1][:0], c.Leader, m.Bounds.Sites) {
		if 2*voters.Len() <= want {
			voters |= Only(site)
		}
	}
	return voters
}

// Fits reports whether each link has room for what a choice would add to it.
func (m *Model) Fits(c Choice) bool {
	if m.Demand.Present == nil {
		return true
	}
	for site, t := range m.Transfers(c) {
		link := m.World.Links[site]
		room := link.RoomFor(m.Demand.Present[site], t)
		if room.In > max(link.In.Room(), 0) || room.Out > max(link.Out.Room(), 0) {
			return false
		}
	}
	return true
}

// AnticipateCrowding takes a link for crowded if the group's present traffic would fill it alone. The link's own site
// will say so too, but only once a queue has built. The model's world must be its own to change.
func (m *Model) AnticipateCrowding() {
	links := slices.Clone(m.World.Links)
	for site, t := range m.Demand.Present {
		for pipe, bytes := range map[*Pipe]float64{&links[site].In: t.In, &links[site].Out: t.Out} {
			if pipe.Known() && bytes > pipe.Capacity {
				pipe.Pressure = MaxPressure
			}
		}
	}
	m.World.Links = links
}

// BytesCost returns what a choice's bytes cost each second, in milliseconds of latency.
func (m *Model) BytesCost(c Choice) (cost float64) {
	for site, t := range m.Transfers(c) {
		cost += t.In*m.World.Links[site].In.Price() + t.Out*m.World.Links[site].Out.Price()
	}
	return cost
}
