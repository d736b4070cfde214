//go:build !linux

package node

import "github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"

// Only Linux is asked about its clock, so a node elsewhere makes no pledges.

func clockEstimate() pledge.Estimate { return pledge.Estimate{} }

func bootID() []byte { return nil }
