package auth

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net"
	"sync"
	"time"

	"golang.org/x/crypto/bcrypt"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

const (
	// Hashing gets one core in so many.
	coresPerHasher = 4
	// loginWait bounds the wait for a turn.
	loginWait = 3 * time.Second
	// maxCost bounds the work that a hash from elsewhere may ask for: 16 times that of our own, or about a second.
	maxCost = bcrypt.DefaultCost + 4
	// maxProven is more than the users that fit in MaxBytes.
	maxProven = 1 << 15
)

// The errors about passwords, other than refusals.
var (
	ErrNotEnabled   = errors.New("authentication is not enabled")
	ErrLongPassword = bcrypt.ErrPasswordTooLong
	ErrCostlyHash   = errors.New("the bcrypt cost of a password's hash may be at most 14")
)

// Login returns the token of a user, given the password.
func (g *Guard) Login(ctx context.Context, caller Caller, name, password string) (string, error) {
	x, err := g.passing(ctx, func(x *index) error { return x.mayLogIn(name) })
	return g.finishLogin(ctx, caller, x, err, name, password)
}

// LoginLastKnown is to Login as CheckLastKnown is to Check. The token is worth nothing if the password has changed.
func (g *Guard) LoginLastKnown(ctx context.Context, caller Caller, name, password string) (string, error) {
	x, err := g.passingLastKnown(ctx, func(x *index) error { return x.mayLogIn(name) })
	return g.finishLogin(ctx, caller, x, err, name, password)
}

func (g *Guard) finishLogin(ctx context.Context, caller Caller, x *index, err error, name, password string) (string, error) {
	if err == nil && !x.Enabled {
		return "", ErrNotEnabled
	}
	if err == nil {
		err = g.logins.verify(ctx, caller.Address, x.byName[name], password)
	}
	if err != nil {
		return "", g.logRefusalOf(name, caller, err)
	}
	return x.byName[name].token(), nil
}

func (x *index) mayLogIn(name string) error {
	switch a := x.byName[name]; {
	case !x.Enabled:
	case a == nil:
		return ErrWrongPassword
	case a.NoPassword:
		return ErrNoPassword
	}
	return nil
}

// Hash returns the hash of a new password, for a caller who may change the rules.
func (g *Guard) Hash(ctx context.Context, caller Caller, password string) (hash []byte, err error) {
	if err := g.Check(ctx, caller, AsRoot); err != nil {
		return nil, err
	}
	err = g.logins.inTurn(ctx, caller.Address, "", func() (err error) {
		g.logins.hash(func() { hash, err = bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost) })
		return err
	})
	return hash, err
}

// CheckHash refuses a hash that would take too long to verify. One that is not bcrypt's matches no password.
func CheckHash(hash []byte) error {
	if cost, _ := bcrypt.Cost(hash); cost > maxCost {
		return ErrCostlyHash
	}
	return nil
}

// logins shares out the time for hashing, of which each password takes some 50 ms.
type logins struct {
	compare func(hash, password []byte) error
	turns   turns[contender]
	hashers chan struct{} // has room for each
	rest    float64       // of a hasher after each hash, as a multiple of the time that it took

	key []byte // of the digests
	mu  sync.Mutex
	// verdicts says, of each password that has been hashed, whether it matched. etcd's clients log in again for each
	// stream, and one with an old password keeps trying it.
	verdicts map[digest]bool
	// known has the password with which a connection last logged in.
	known map[contender]digest
}

// A digest stands for a password, together with the hash that it is compared with.
type digest [sha256.Size]byte

// A contender is a connection, a user at one host, or a user.
type contender struct{ connection, host, user string }

func newLogins(cores int, compare func(hash, password []byte) error) *logins {
	return &logins{
		compare:  compare,
		hashers:  make(chan struct{}, max(1, cores/coresPerHasher)),
		rest:     max(0, coresPerHasher/float64(cores)-1),
		key:      []byte(rand.Text()),
		verdicts: make(map[digest]bool),
		known:    make(map[contender]digest),
	}
}

// verify consults the verdicts only in the user's turn, and a new guess keeps that turn for a whole hash even if its
// caller leaves. Otherwise a quick answer would tell a guesser that it was right, and a wrong guess would cost nothing.
// Only a connection that has logged in goes ahead of the queues, until it gives another password.
func (l *logins) verify(ctx context.Context, from net.Addr, a *account, password string) error {
	mac := hmac.New(sha256.New, l.key)
	salt := sha256.Sum256(a.Hash)
	mac.Write(append(salt[:], password...))
	given, caller := digest(mac.Sum(nil)), contender{connection: fmt.Sprint(from), user: a.name}
	if l.knows(caller, given) {
		return nil
	}
	return l.inTurn(ctx, from, a.name, func() error {
		l.mu.Lock()
		right, found := l.verdicts[given]
		l.mu.Unlock()
		if !found {
			l.hash(func() { right = l.compare(a.Hash, []byte(password)) == nil })
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.makeRoom()
		if l.verdicts[given] = right; !right {
			return ErrWrongPassword
		}
		if from != nil {
			l.known[caller] = given
		}
		return nil
	})
}

func (l *logins) knows(caller contender, given digest) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.known[caller] == given {
		return true
	}
	delete(l.known, caller)
	return false
}

// makeRoom forgets the wrong passwords first.
func (l *logins) makeRoom() {
	if len(l.verdicts) >= 2*maxProven {
		if maps.DeleteFunc(l.verdicts, func(_ digest, right bool) bool { return !right }); len(l.verdicts) >= maxProven {
			clear(l.verdicts)
		}
	}
	if len(l.known) >= maxProven {
		clear(l.known)
	}
}

// inTurn runs work once it is first in the queue of each contender that it belongs to. So a flood puts one attempt
// ahead of another user, of another host with the same user, and of another connection from the same host.
func (l *logins) inTurn(ctx context.Context, from net.Addr, user string, work func() error) error {
	contenders := []contender{{user: user}}
	if from != nil {
		host, _, _ := net.SplitHostPort(from.String())
		contenders = []contender{{connection: from.String()}, {host: "@" + host, user: user}, {user: user}}
	}
	waiting, cancel := context.WithTimeoutCause(ctx, loginWait, kv.ErrOverloaded)
	defer cancel()
	for _, c := range contenders {
		leave, err := l.turns.take(waiting, c)
		if err != nil {
			return context.Cause(waiting)
		}
		defer leave()
	}
	return work()
}

// hash runs work on a hasher. At most one call for each user waits here.
func (l *logins) hash(work func()) {
	l.hashers <- struct{}{}
	began := time.Now()
	work()
	took := min(time.Since(began), time.Second) // any more was a pause of the process
	time.AfterFunc(time.Duration(l.rest*float64(took)), func() { <-l.hashers })
}
