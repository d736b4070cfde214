package ttl

import (
	"crypto/sha256"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Some index rows of allowed keys cannot be told from forbidden ones by a few comparisons. If a put compared those, puts of
// allowed keys would starve it. So its user joins the lease's claim, which is some memos. These rules, which spec/claim.pml
// checks, then stand in for those comparisons, and nobody waits:
//
//   - Whoever attaches a key that a claimant may not write deletes the claim, in the same transaction.
//   - That transaction fails if the claim has changed since it was read.
//   - A claimant vets the lease after it has joined, and its put fails if the claim has been deleted since.

// A Claimant is a digest of the keys that a user may write, with that user. All who have the same rights count as one.
type Claimant struct {
	User, rights string
	allowed      string // those keys, encoded; a claim does not store them
}

// NewClaimant returns a user as it is while it may write just those keys.
func NewClaimant(user string, allowed keys.Set) Claimant {
	encoded := codec.Marshal(&allowed)
	digest := sha256.Sum256(encoded)
	return Claimant{user, string(digest[:16]), string(encoded)}
}

// HasRights reports whether the claimant may write just those keys.
func (who Claimant) HasRights(allowed keys.Set) bool {
	return NewClaimant(who.User, allowed).rights == who.rights
}

// Code implements codec.Value.
func (who *Claimant) Code(c *codec.Coder) {
	codec.String(c, 1, &who.User)
	codec.String(c, 2, &who.rights)
}

// Claims are those of some leases, as they were read. The zero value assumes that there are none.
type Claims map[int64]claim

// A claim has a row for each claimant, so that they can all join at once. Those count only beside its head, which is
// cheaper to look for.
type claim struct {
	created   map[string]kv.Revision // of its rows, by their rights; the head has none
	modified  kv.Revision            // the latest of them
	claimants []Claimant

	written map[keys.Span]kv.Revision // the last write of each of its rows, and of each of the lease's passes
	read    kv.Revision
	passes  []Claimant // whose rights each pass is for
}

const claimsHead = ""

func claimOf(id int64) keys.Span { return keys.Prefix(memosOf(id).Start + "c") }

func claimRow(id int64, rights string) keys.Span { return keys.Point(claimOf(id).Start + rights) }

// standing returns what holds for as long as a claimant stays in a lease's claim, or nil if it is not in it.
func (c Claims) standing(id int64, who Claimant) (holds []kv.Compare) {
	for _, rights := range [...]string{claimsHead, who.rights} {
		created := c[id].created[rights]
		if created == 0 || who.rights == "" {
			return nil
		}
		holds = append(holds, kv.Compare{Span: claimRow(id, rights), Target: kv.TargetCreated, Number: int64(created)})
	}
	return holds
}

// ReadClaims returns the claims of some leases.
func ReadClaims(s Store, ids []int64) (Claims, error) {
	read, claims := new(kv.Txn), make(Claims)
	for _, id := range ids {
		read.Then = append(read.Then, get(keys.Span{Start: claimOf(id).Start, End: passesOf(id).End}))
	}
	result, err := s.Do(read)
	for i, found := range result.Ops {
		c := claim{created: make(map[string]kv.Revision), written: make(map[keys.Span]kv.Revision), read: result.Revision}
		for _, row := range found.Records {
			c.written[keys.Point(row.Key)] = row.Modified
			var m memo
			if err := codec.Unmarshal(row.Value, &m); err != nil {
				return nil, err
			}
			if passes := passesOf(ids[i]); passes.Contains(row.Key) {
				c.passes = append(c.passes, Claimant{rights: row.Key[len(passes.Start):], allowed: m.allowed})
				continue
			}
			rights := row.Key[len(claimOf(ids[i]).Start):]
			if c.created[rights], c.modified = row.Created, max(c.modified, row.Modified); rights != claimsHead {
				c.claimants = append(c.claimants, m.claimants...)
			}
		}
		claims[ids[i]] = c
	}
	return claims, err
}

// Join adds the claimant to the claims of some leases, and returns those. They may have been deleted meanwhile.
func (who Claimant) Join(s Store, ids []int64) (Claims, error) {
	claims, err := ReadClaims(s, ids)
	joined := false
	for _, row := range [...]Claimant{{rights: claimsHead}, who} {
		write := new(kv.Txn)
		for _, id := range ids {
			if key := claimRow(id, row.rights); claims[id].created[row.rights] == 0 {
				write.Then = append(write.Then, when(absent(key), putMemo(id, key, memo{claimants: []Claimant{row}})))
			}
		}
		if len(write.Then) == 1 { // so that those who come second need no lock
			write = write.Then[0].Txn
		}
		if len(write.Then) > 0 && err == nil {
			joined = true
			_, err = s.Do(write)
		}
	}
	if err != nil || !joined {
		return claims, err
	}
	return ReadClaims(s, ids)
}

// Attaching is the function of that name for a transaction that heeds the claims. It fails with kv.ErrUnrehearsed if one has
// changed. allowed returns keys that a claimant may surely write, and cell returns a key's cell, for its index row.
func (c Claims) Attaching(s Store, t *kv.Txn, allowed func(Claimant) keys.Set, cell func(key string) keys.Span) (*kv.Txn, error) {
	var unchanged []kv.Compare
	rights := make(map[Claimant]keys.Set)
	for _, id := range Named(t) {
		rows := claimOf(id)
		if c[id].created[claimsHead] == 0 {
			rows = claimRow(id, claimsHead)
		}
		unchanged = append(unchanged, unchangedSince(rows, c[id].modified))
		for _, who := range c[id].claimants {
			if _, known := rights[who]; !known {
				rights[who] = allowed(who)
			}
		}
	}
	attaching, err := wrapPuts(t, func(put kv.Op) (kv.Op, error) {
		op, err := attaching(s, put, cell(put.Span.Start))
		forbidden := func(who Claimant) bool { return !rights[who].Contains(put.Span.Start) }
		if slices.ContainsFunc(c[put.Lease].claimants, forbidden) {
			op.Txn.Then = append(op.Txn.Then, remove(claimOf(put.Lease)))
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
