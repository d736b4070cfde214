// Package sketch tests the decisions of many controllers together, over whole workloads.
//
// A sketch is a cluster with real controllers and nothing else: no log, disk or transaction. So it plays minutes of
// a workload, or a cluster of 150 nodes, in seconds. Its benchmark reports the mean latency that the decisions
// alone would give:
//
//	go test ./lab/sketch -run '^$' -bench Workloads [-groups 14] [-seed 2]
package sketch
