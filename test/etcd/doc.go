// Package etcd tests that this store and real etcd cannot be told apart, but as docs/etcd.md says.
//
// Random requests are sent to both, one at a time, and the responses and errors must be equal.
// Revisions differ in value, so they are compared by their order. To go on for longer:
//
//	go test ./test/etcd -run Same -rounds 200 -seed 7
package etcd
