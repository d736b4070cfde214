// Package threads has the Go runtime's monitor thread wake less often, and measures how long threads wait for cores.
//
// Each system call that may block rouses the monitor, which then looks at the others every 20 µs. A node that is mostly
// idle syncs its log hundreds of times a second, and spends a tenth of its CPU on being looked at. Go has no setting for
// this, but Linux can let one thread's sleeps run late. See journal/held-appends.md.
package threads
