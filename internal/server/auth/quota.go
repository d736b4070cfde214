package auth

import (
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
)

// A Quota is what an operator has set for one user's requests to the KV service. The zero value sets nothing.
// Nothing rests on it but speed, so a change waits for no node. Each node goes by it once it next reads the rules.
type Quota struct {
	Batch bool `json:"batch,omitempty"` // all are batch work
	// These are what each node takes in a second.
	Operations int `json:"operations,omitempty"`
	WriteMiB   int `json:"write_mib,omitempty"`
}

// Limits reports whether the quota has a rate.
func (q Quota) Limits() bool { return q.Operations > 0 || q.WriteMiB > 0 }

// cost returns how much of the user's time a request takes.
func (q Quota) cost(operations, written int) (cost time.Duration) {
	if q.Operations > 0 {
		cost = time.Duration(operations) * time.Second / time.Duration(q.Operations)
	}
	if q.WriteMiB > 0 {
		cost = max(cost, time.Duration(written)*time.Second/time.Duration(q.WriteMiB<<20))
	}
	return cost
}

// EditQuota changes a user's quota.
func EditQuota(name string, edit func(*Quota)) Edit {
	return func(r *Rules) (bool, error) {
		return false, r.editUser(name, func(user *User) error {
			edit(&user.Quota)
			return nil
		})
	}
}

// HasQuotas reports whether Auth is on in that copy, and some user has a quota.
func (v Version) HasQuotas() bool { return v.Restricts() && v.index.hasQuotas }

// QuotaOf returns the quota of whoever a caller says that it is.
func (v Version) QuotaOf(caller Caller) Quota {
	if !v.HasQuotas() {
		return Quota{}
	}
	a := v.index.byName[caller.Certificate]
	if prefix, _, _ := strings.Cut(caller.Token, "."); caller.Token != "" {
		a = v.index.byToken[prefix]
	}
	if a == nil {
		return Quota{}
	}
	return a.Quota
}

// allowances are what the users with rates have lately spent at this node.
type allowances struct {
	mu     sync.Mutex
	rules  *index // when those that have changed were last dropped
	byUser map[string]*allowance
}

type allowance struct {
	admission.Allowance
	quota Quota
}

// Spend charges a request to its user's rate, given the time that its client has left. Unless it is refused, it must
// wait for as long as Spend says. A caller who only claims a user's name spends nothing.
func (g *Guard) Spend(caller Caller, operations, written int, left time.Duration) (time.Duration, admission.Verdict) {
	x := g.lease.Load().index
	a := x.accountOf(&g.tokens, caller)
	if a == nil || !a.Quota.Limits() {
		return 0, admission.Admit
	}
	all := &g.allowances
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.rules != x {
		kept := make(map[string]*allowance)
		for name, own := range all.byUser {
			if x.Users[name].Quota == own.quota {
				kept[name] = own
			}
		}
		all.rules, all.byUser = x, kept
	}
	if all.byUser[a.name] == nil {
		all.byUser[a.name] = &allowance{quota: a.Quota}
	}
	return all.byUser[a.name].Take(g.node.Now(), a.Quota.cost(operations, written), left)
}
