// Package revisions tests what etcd's clients assume of revisions, on real processes in five regions: that they are
// unique, that they follow real time, and that a header names the snapshot that was read.
package revisions
