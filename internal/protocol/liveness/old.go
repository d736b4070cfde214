package liveness

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// These are being replaced by View and by the exported parts of Peers.

func (p *Peers) Alive(id plan.NodeID) bool       { return p.Health(id).Alive() }
func (p *Peers) Suspect(id plan.NodeID) bool     { return p.Health(id) == Down }
func (p *Peers) Usable(id plan.NodeID) bool      { return p.Health(id).Usable() }
func (p *Peers) Well(id plan.NodeID) bool        { return p.Health(id).Well() }
func (p *Peers) Leaving(id plan.NodeID) bool     { return p.Health(id) == Leaving }
func (p *Peers) Degraded(id plan.NodeID) bool    { return p.Health(id) == Degraded }
func (p *Peers) Quarantined(id plan.NodeID) bool { return p.Health(id).Impaired() }
func (p *Peers) Fresh(id plan.NodeID) bool       { return p.Contact(id) == Fresh }
func (p *Peers) OutOfTouch(id plan.NodeID) bool  { return p.Contact(id) == Silent }
func (p *Peers) Slow(id plan.NodeID) bool        { return p.Disk(id).Slow }
func (p *Peers) StillSlow(id plan.NodeID) bool   { return p.Disk(id).StillSlow }
func (p *Peers) Full(id plan.NodeID) bool        { return p.Disk(id).Full }
func (p *Peers) Cramped(id plan.NodeID) bool     { return p.Disk(id).Cramped }
func (p *Peers) Exhausted() bool                 { return p.Disk(p.self).Exhausted }
func (p *Peers) Nearest(nodes plan.Nodes, ok func(plan.NodeID) bool) plan.NodeID {
	return Nearest(p, nodes, ok)
}
func (p *Peers) Watch(id plan.NodeID)                      { p.Watchlist.Watch(id) }
func (p *Peers) WatchSites()                               { p.Watchlist.WatchSites() }
func (p *Peers) AllLate() bool                             { return p.Watchlist.AllLate() }
func (p *Peers) Await(id plan.NodeID, since clock.Instant) { p.Watchlist.Await(id, since) }
func (p *Peers) Inquire(id plan.NodeID) bool               { return p.Watchlist.Inquire(id) }
func (p *Peers) SetSpace(s Space) bool                     { return p.OwnDisk.SetSpace(s) }
func (p *Peers) Space() Space                              { return p.OwnDisk.Space() }
func (p *Peers) Room() int64                               { return p.OwnDisk.Room() }
func (p *Peers) NoRoom()                                   { p.OwnDisk.NoRoom() }
func (p *Peers) SyncBegan()                                { p.OwnDisk.SyncBegan() }
func (p *Peers) SyncEnded()                                { p.OwnDisk.SyncEnded() }
func (p *Peers) InRollbackCheck() bool                     { return !p.Rollback.Passed() }
func (p *Peers) NoteEmpty(id plan.NodeID)                  { p.Rollback.NoteEmpty(id) }
