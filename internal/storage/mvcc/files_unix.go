//go:build unix

package mvcc

import "syscall"

// openFiles returns how many files Pebble may keep open. There is one for every 8 MB of values, and
// opening it doubles the cost of a read. Half of the process's limit is left for connections.
func openFiles() int {
	const most = 32 << 10
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int(min(limit.Cur/2, most))
}

// FilesLeft returns how many files the process may have open besides those of one store.
func FilesLeft() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return assumedFilesLeft
	}
	return int(min(limit.Cur, 1<<30)) - openFiles()
}
