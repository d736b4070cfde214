package registry

import (
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// PolicyRecords returns the keys that hold the policies.
func PolicyRecords() keys.Span { return keys.Prefix(policyPrefix) }

// ChangedPolicy returns the policy that a change to PolicyRecords leaves. One that was removed has only its prefix.
func ChangedPolicy(e *kv.Event) (p policy.Policy, err error) {
	if e.Deleted() {
		return policy.Policy{Prefix: strings.TrimPrefix(e.Key, policyPrefix)}, nil
	}
	err = codec.Unmarshal(e.Value, &p)
	return p, err
}
