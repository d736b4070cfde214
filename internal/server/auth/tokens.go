package auth

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// As in etcd, each login has a token of its own, which expires once it has been idle for tokenLife. A token is
// its user's name, a dot, and a signed record of when it was issued. So no node has to be told of a login, and a token still
// names its user after it has ended.
const (
	tokenLife = 5 * time.Minute
	// maxTokens bounds those that a node remembers, besides those of open streams.
	maxTokens = 1 << 16

	recordBytes, signatureBytes = 16, 16 // the first is a revision and a nonce
)

var tokenEncoding = base64.RawURLEncoding

func (a *account) tokenPrefix() string { return tokenEncoding.EncodeToString([]byte(a.name)) }

// signedToken has the password's hash in its key, since the tokens of stores from before disk format 9 showed the secret.
func (a *account) signedToken(record []byte) string {
	mac := hmac.New(sha256.New, append([]byte(a.secret), a.Hash...))
	mac.Write(record)
	return a.tokenPrefix() + "." + tokenEncoding.EncodeToString(mac.Sum(slices.Clip(record))[:recordBytes+signatureBytes])
}

// tokens are those that a node has lately issued or seen.
type tokens struct {
	began             time.Time
	present           atomic.Pointer[reading]
	lists             atomic.Pointer[lists]
	doubted, unlisted atomic.Bool // those should be read, and the node's own written
	known             sync.Map    // of *sighting, by the part of a token after its dot

	mu    sync.Mutex // for adding to known, and deleting
	added int        // since the last sweep
}

// A reading is the cluster time, and when that was read.
type reading struct {
	revision  kv.Revision
	asked, at time.Time // the read began, and was noted
	leased    bool      // if not, it is only the wall clock's
	leaps     []leap    // of the last tokenLife, in order
}

// A leap is a rise of the cluster time that took no time, and so has aged no token.
type leap struct {
	to kv.Revision
	by time.Duration
	at int64 // in seconds since tokens.began
}

type sighting struct {
	secret  string       // of its user, then
	issued  int64        // in seconds since tokens.began
	seen    atomic.Int64 // likewise
	streams atomic.Int64
}

// noteLease follows each read of the rules.
func (t *tokens) noteLease(asked time.Time, asOf kv.Revision) {
	last := t.present.Load()
	leaps := last.leaps
	for len(leaps) > 0 && t.now()-leaps[0].at > int64(tokenLife/time.Second) {
		leaps = leaps[1:]
	}
	// The node may have been paused between the last read and last.at.
	if by := clock.Duration(asOf-last.revision) - time.Since(last.asked); last.leased && by > readTimeout {
		leaps = append(slices.Clip(leaps), leap{asOf, by, t.now()})
		defer t.unlisted.Store(true)
	}
	t.present.Store(&reading{asOf, asked, time.Now(), true, leaps})
}

func (t *tokens) now() int64 { return int64(time.Since(t.began) / time.Second) }

func (s *sighting) idle(now int64) bool {
	return s.streams.Load() == 0 && now-s.seen.Load() > int64(tokenLife/time.Second)
}

func (t *tokens) issue(a *account) string {
	record, last := make([]byte, recordBytes), t.present.Load()
	rand.Read(record)
	binary.BigEndian.PutUint64(record, uint64(last.revision+clock.Revisions(time.Since(last.at))))
	token := a.signedToken(record)
	t.remember(token, a, 0)
	return token
}

// holds reports whether a token is one of an account's that has not ended, and if so counts that as a use.
func (t *tokens) holds(token string, a *account) bool {
	if s, now := t.sighting(token), t.now(); s != nil && s.secret == a.secret && !s.idle(now) {
		if s.seen.Load() != now {
			s.seen.Store(now)
		}
		return true
	}
	_, rest, _ := strings.Cut(token, ".")
	record, _ := tokenEncoding.DecodeString(rest)
	if len(record) < recordBytes || !hmac.Equal([]byte(token), []byte(a.signedToken(record[:recordBytes]))) {
		return false
	}
	issued := kv.Revision(binary.BigEndian.Uint64(record))
	if !t.present.Load().leased { // so its age is only a guess, and only the calls for outages can pass
		return t.age(issued) <= tokenLife
	}
	if used := t.latest(use{at: issued}, t.lists.Load().used[tokenID(rest)]); used.at == 0 || t.since(used) > tokenLife {
		t.doubted.Store(true)
		return false
	}
	t.remember(token, a, t.age(issued))
	return true
}

// age returns how long ago the cluster time was at a revision.
func (t *tokens) age(of kv.Revision) time.Duration {
	last := t.present.Load()
	age := clock.Duration(last.revision-of) + time.Since(last.at)
	for _, l := range last.leaps {
		age -= min(max(clock.Duration(l.to-of), 0), l.by)
	}
	return age
}

func (t *tokens) sighting(token string) *sighting {
	_, rest, _ := strings.Cut(token, ".")
	found, _ := t.known.Load(rest)
	s, _ := found.(*sighting)
	return s
}

func (t *tokens) remember(token string, a *account, age time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.added++
	if t.added == maxTokens/4 {
		t.sweep()
	}
	_, rest, _ := strings.Cut(token, ".")
	s, _ := t.known.LoadOrStore(strings.Clone(rest), &sighting{secret: strings.Clone(a.secret), issued: t.now() - int64(age/time.Second)})
	s.(*sighting).seen.Store(t.now())
}

// sweep makes room for a quarter of maxTokens. It forgets those that have expired, and then the idlest of the users who have
// the most. So one user's flood of logins ends no other's token.
func (t *tokens) sweep() {
	type candidate struct {
		key    any
		secret string
		seen   int64
		rank   int // among its user's, from the latest
	}
	var all []candidate
	now := t.now()
	for key, found := range t.known.Range {
		if s := found.(*sighting); s.idle(now) {
			t.known.Delete(key)
		} else if s.streams.Load() == 0 {
			all = append(all, candidate{key: key, secret: s.secret, seen: s.seen.Load()})
		}
	}
	const kept = maxTokens - maxTokens/4
	t.added = 0
	if len(all) <= kept {
		return
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Compare(b.seen, a.seen) })
	counts := make(map[string]int)
	for i, c := range all {
		counts[c.secret]++
		all[i].rank = counts[c.secret]
	}
	slices.SortFunc(all, func(a, b candidate) int { return a.rank - b.rank })
	for _, c := range all[kept:] {
		t.known.Delete(c.key)
	}
}

// Keep counts a caller's token as in use until ctx ends. It is for a call that may be quiet for long.
func (g *Guard) Keep(ctx context.Context, caller Caller) {
	switch {
	case g == nil || caller.Token == "":
	case g.Allows(caller, AsNamed):
		g.keep(ctx, caller)
	default: // the node may have yet to read the rules, or the lists
		go func() {
			for ; ctx.Err() == nil; time.Sleep(retryPause) {
				if _, err := g.passing(ctx, func(x *index) error { return x.judge(&g.tokens, caller, AsNamed) }); IsRefusal(err) {
					return
				} else if err == nil {
					g.keep(ctx, caller)
					return
				}
			}
		}()
	}
}

func (g *Guard) keep(ctx context.Context, caller Caller) {
	if s := g.tokens.sighting(caller.Token); s != nil {
		s.streams.Add(1)
		context.AfterFunc(ctx, func() {
			s.seen.Store(g.tokens.now())
			s.streams.Add(-1)
		})
	}
}
