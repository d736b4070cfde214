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
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

// As in etcd, each login has a token of its own, and each node forgets one that it has not seen for tokenLife. A token is
// its user's name, a dot, and a signed record of when it was issued. So no node has to be told of a login, and a token still
// names its user after it has ended.
//
// Earlier releases know only one token for each user, which has its secret after the dot. That is issued until version.Repairs,
// and afterwards lasts only where it stays in use.
const (
	tokenLife = 5 * time.Minute
	// maxTokens bounds those that a node remembers, besides those of open streams.
	maxTokens = 1 << 16

	recordBytes, signatureBytes = 16, 16 // the first is a revision and a nonce
)

var tokenEncoding = base64.RawURLEncoding

func (a *account) tokenPrefix() string { return tokenEncoding.EncodeToString([]byte(a.name)) }

func (a *account) lastingToken() string { return a.tokenPrefix() + "." + a.secret }

// signedToken has the password's hash in its key, since a lasting token shows the secret.
func (a *account) signedToken(record []byte) string {
	mac := hmac.New(sha256.New, append([]byte(a.secret), a.Hash...))
	mac.Write(record)
	return a.tokenPrefix() + "." + tokenEncoding.EncodeToString(mac.Sum(slices.Clip(record))[:recordBytes+signatureBytes])
}

// tokens are those that a node has lately issued or seen.
type tokens struct {
	began    time.Time
	present  atomic.Pointer[reading]
	expiring atomic.Bool // version.Repairs is active
	known    sync.Map    // of *sighting, by the part of a token after its dot

	mu    sync.Mutex // for adding to known, and deleting
	added int        // since the last sweep
}

// A reading is the cluster time, and when that was read.
type reading struct {
	revision kv.Revision
	at       time.Time
	leased   bool // if not, it is only the wall clock's
}

type sighting struct {
	secret  string       // of its user, then
	seen    atomic.Int64 // in seconds since tokens.began
	streams atomic.Int64
}

// noteLease follows each read of the rules.
func (t *tokens) noteLease(asOf kv.Revision, node Node) {
	t.expiring.Store(node.Membership().Active(version.Repairs))
	t.present.Store(&reading{asOf, time.Now(), true})
}

func (t *tokens) now() int64 { return int64(time.Since(t.began) / time.Second) }

func (s *sighting) idle(now int64) bool {
	return s.streams.Load() == 0 && now-s.seen.Load() > int64(tokenLife/time.Second)
}

func (t *tokens) issue(a *account) string {
	if !t.expiring.Load() {
		return a.lastingToken()
	}
	record, last := make([]byte, recordBytes), t.present.Load()
	rand.Read(record)
	binary.BigEndian.PutUint64(record, uint64(last.revision+clock.Revisions(time.Since(last.at))))
	return t.remember(a.signedToken(record), a)
}

// holds reports whether a token is one of an account's that has not ended, and if so counts that as a use.
func (t *tokens) holds(token string, a *account) bool {
	if s, now := t.sighting(token), t.now(); s != nil && s.secret == a.secret && !s.idle(now) {
		if s.seen.Load() != now {
			s.seen.Store(now)
		}
		return true
	}
	if !t.isNew(token, a) {
		return false
	}
	if t.present.Load().leased { // or else its age was only a guess
		t.remember(token, a)
	}
	return true
}

// isNew reports whether some node has issued a token within tokenLife.
func (t *tokens) isNew(token string, a *account) bool {
	if hmac.Equal([]byte(token), []byte(a.lastingToken())) {
		return !t.expiring.Load()
	}
	_, rest, _ := strings.Cut(token, ".")
	record, _ := tokenEncoding.DecodeString(rest)
	if len(record) < recordBytes || !hmac.Equal([]byte(token), []byte(a.signedToken(record[:recordBytes]))) {
		return false
	}
	last := t.present.Load()
	return clock.Duration(last.revision-kv.Revision(binary.BigEndian.Uint64(record)))+time.Since(last.at) <= tokenLife
}

func (t *tokens) sighting(token string) *sighting {
	_, rest, _ := strings.Cut(token, ".")
	found, _ := t.known.Load(rest)
	s, _ := found.(*sighting)
	return s
}

func (t *tokens) remember(token string, a *account) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.added++; t.added == maxTokens/4 {
		t.sweep()
	}
	_, rest, _ := strings.Cut(token, ".")
	s, _ := t.known.LoadOrStore(strings.Clone(rest), &sighting{secret: strings.Clone(a.secret)})
	s.(*sighting).seen.Store(t.now())
	return token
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
	if t.added = 0; len(all) <= kept {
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
	if g == nil || caller.Token == "" || !g.Version().Permits(caller, AsNamed) {
		return
	}
	if s := g.tokens.sighting(caller.Token); s != nil {
		s.streams.Add(1)
		context.AfterFunc(ctx, func() {
			s.seen.Store(g.tokens.now())
			s.streams.Add(-1)
		})
	}
}
