// Package operating tests what operators do to real processes, and what they see: starting, founding,
// joining and removing nodes, the commands, the logs and metrics, and damaged or full disks.
package operating
