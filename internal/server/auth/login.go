package auth

import (
	"context"
	"errors"

	"golang.org/x/crypto/bcrypt"
)

// maxCost bounds the work that a hash from elsewhere may ask for: 16 times that of our own, or about a second.
const maxCost = bcrypt.DefaultCost + 4

// The errors about passwords, other than refusals.
var (
	ErrNotEnabled   = errors.New("authentication is not enabled")
	ErrLongPassword = bcrypt.ErrPasswordTooLong
	ErrCostlyHash   = errors.New("the bcrypt cost of a password's hash may be at most 14")
)

// Login returns a token for a user, given the password.
func (g *Guard) Login(ctx context.Context, caller Caller, name, password string) (string, error) {
	x, err := g.passing(ctx, func(x *index) error { return x.mayLogIn(name) })
	return g.finishLogin(ctx, caller, x, err, name, password)
}

// LoginLastKnown is to Login as CheckLastKnown is to Check. The token is worth nothing if the password has changed.
func (g *Guard) LoginLastKnown(ctx context.Context, caller Caller, name, password string) (string, error) {
	x, err := g.passingLastKnown(ctx, caller, func(x *index) error { return x.mayLogIn(name) })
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
	return g.tokens.issue(x.byName[name]), nil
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
	err = g.logins.inTurn(ctx, caller.Address, "", func(bool) (err error) {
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
