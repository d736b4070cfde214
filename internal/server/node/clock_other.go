//go:build !linux

package node

// Only Linux is asked about its clock, so a node elsewhere makes no pledges.

func clockSynchronised() bool { return false }

func bootID() []byte { return nil }
