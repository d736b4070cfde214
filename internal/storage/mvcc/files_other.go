//go:build !unix

package mvcc

// openFiles leaves the number of open files to Pebble.
func openFiles() int { return 0 }

// FilesLeft returns how many files the process may have open besides those of one store.
func FilesLeft() int { return assumedFilesLeft }
