// Package node is the part of a host that belongs to no group:
// heartbeats and liveness, the membership and its lease, read leases, the cluster time, and the controller.
//
// It holds the Env, so all that is sent, persisted or run in the background passes through it. Neither this package nor
// package shard imports the other: package host connects the two.
package node
