# A volume that was mounted under a running node was overwritten

**Fixed.** A node reaches its files only through a handle on the directory that it locked, and stops when the path leads elsewhere.

**How it showed.** A node started before its volume was mounted, the volume arrived, and the operator restarted the node. The
real store then failed with `000010.sst: object size mismatch`, for good. For a store of one node that was the only copy.
A node whose directory had been moved or deleted went on acknowledging writes.

**Cause.** The lock and the open files were on the hidden disk, but new tables, log segments and rosters were made by path. Both
stores number their files from 1, so those replaced the volume's.

**Fix.** `datadir` holds an `os.Root` on the directory, and on `current/`, its `log/` and its `store/`, and offers them as a
`vfs.FS`. The log, Pebble, imports, the identity, the roster, evidence, setting aside and the gauge of free space all use that.
Pebble cannot wrap a file that is open already, so `files_linux.go` makes the same calls as it does: `fdatasync`, `fallocate`,
`sync_file_range`, `readahead` and the `fcntl` lock. Besides, a goroutine that does nothing else compares the paths with the
handles every 100 ms, also while the node waits for a cluster, and halts the node with one line. No file's safety rests on that check.

**Tests.** `TestAVolumeThatIsMountedUnderARunningNodeIsNotDamaged`, `TestAVolumeThatIsMountedJustBeforeARestartIsNotDamaged` and
`TestANodeStopsWhenItsDirectoryIsDisplaced` in `test/operating`; `TestWhatTakesTheDirectorysPlaceIsNotTouched` in `datadir`. They
rename directories, so as to need no root. The same was done by hand with bind mounts. The simulation has no paths.

**Cost.** Four more descriptors, and about a dozen system calls every 100 ms. No format changes. `--data` may be a symbolic link, but
a link inside it may no longer be absolute or lead out of it: the node refuses to start, and a mount does the same job.
What the node acknowledged before the mount is on the hidden disk, as it always was.

**Tried.** The check alone. `mount && systemctl restart` stops the node before the next check, and its last flush did the same
damage. A check before the stop too only narrows the window.
