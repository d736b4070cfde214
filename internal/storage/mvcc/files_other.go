//go:build !unix

package mvcc

// openFiles leaves the number of open files to Pebble.
func openFiles() int { return 0 }
