// Package upgrade tests that what earlier releases wrote still opens, and that a cluster can be upgraded without stopping.
//
// Each folder of testdata has a five-region store and a backup that one release's own binary wrote, and what they must
// hold. To add a release:
//
//	go test ./test/upgrade -run Record -binary /path/to/its/shapeshift -release NAME
package upgrade
