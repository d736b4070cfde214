package mvcc

// assumedFilesLeft is FilesLeft where the system states no limit.
const assumedFilesLeft = 32 << 10
