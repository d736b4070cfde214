package ttl

import (
	"crypto/sha256"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Some index rows of allowed keys cannot be told from forbidden ones by a few comparisons. If a put compared those, puts of
// allowed keys would starve it. So its user joins the lease's claim, which is a memo. These rules, which spec/claim.pml
// checks, then stand in for those comparisons, and nobody waits:
//
//   - Whoever attaches a key that a claimant may not write deletes the claim, in the same transaction.
//   - That transaction fails if the claim has changed since it was read.
//   - A claimant vets the lease after it has joined, and its put fails if the claim has been deleted since.

// A Claimant is a user, with a digest of the keys that it may write.
type Claimant struct{ User, rights string }

// NewClaimant returns a user as it is while it may write just those keys.
func NewClaimant(user string, allowed keys.Set) Claimant {
	digest := sha256.Sum256(codec.Marshal(&allowed))
	return Claimant{user, string(digest[:16])}
}

// Code implements codec.Value.
func (who *Claimant) Code(c *codec.Coder) {
	codec.String(c, 1, &who.User)
	codec.String(c, 2, &who.rights)
}

// Claims are those of some leases, as they were read. The zero value assumes that there are none.
type Claims map[int64]claim

type claim struct {
	created, modified kv.Revision
	claimants         []Claimant
}

func claimRow(id int64) keys.Span { return memoRow(id, "c", 0) }

// ReadClaims returns the claims of some leases.
func ReadClaims(s Store, ids []int64) (Claims, error) {
	read, claims := new(kv.Txn), make(Claims)
	for _, id := range ids {
		read.Then = append(read.Then, get(claimRow(id)))
	}
	result, err := s.Do(read)
	for i, found := range result.Ops {
		for _, row := range found.Records {
			var m memo
			if err := codec.Unmarshal(row.Value, &m); err != nil {
				return nil, err
			}
			claims[ids[i]] = claim{row.Created, row.Modified, m.claimants}
		}
	}
	return claims, err
}

// Join makes one attempt to add the claimant to the claims of some leases, and returns those.
func (who Claimant) Join(s Store, ids []int64) (Claims, error) {
	claims, err := ReadClaims(s, ids)
	var joins []kv.Op
	for _, id := range ids {
		if c := claims[id]; !slices.Contains(c.claimants, who) {
			others := slices.DeleteFunc(slices.Clone(c.claimants), func(other Claimant) bool { return other.User == who.User })
			joins = append(joins, when(modifiedAt(claimRow(id), c.modified), putMemo(id, claimRow(id), memo{claimants: append(others, who)})))
		}
	}
	if err != nil || len(joins) == 0 {
		return claims, err
	}
	write := &kv.Txn{Then: joins}
	if len(joins) == 1 { // so that those who come second need no lock
		write = joins[0].Txn
	}
	if _, err := s.Do(write); err != nil {
		return nil, err
	}
	return ReadClaims(s, ids)
}

// Attaching is the function of that name for a transaction that heeds the claims. It fails with kv.ErrUnrehearsed if one has
// changed. allowed returns keys that a claimant may surely write.
func (c Claims) Attaching(s Store, t *kv.Txn, allowed func(Claimant) keys.Set) (*kv.Txn, error) {
	var unchanged []kv.Compare
	rights := make(map[Claimant]keys.Set)
	for _, id := range Named(t) {
		unchanged = append(unchanged, unchangedSince(claimRow(id), c[id].modified))
		for _, who := range c[id].claimants {
			if _, known := rights[who]; !known {
				rights[who] = allowed(who)
			}
		}
	}
	attaching, err := wrapPuts(t, func(put kv.Op) (kv.Op, error) {
		op, err := attaching(s, put)
		forbidden := func(who Claimant) bool { return !rights[who].Contains(put.Span.Start) }
		if slices.ContainsFunc(c[put.Lease].claimants, forbidden) {
			op.Txn.Then = append(op.Txn.Then, remove(claimRow(put.Lease)))
		}
		return op, err
	})
	for _, branch := range [...]*[]kv.Op{&attaching.Then, &attaching.Else} {
		if len(*branch) > 0 {
			*branch = append(*branch, guard(unchanged))
		}
	}
	return attaching, err
}
