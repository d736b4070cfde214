// Package limits sends real nodes the largest and costliest requests that a client may, and checks that
// each is served or clearly refused, at a bounded cost in memory and processor time.
//
// The tests count work, and never time it. BenchmarkHostileClients measures how long other clients wait.
package limits
