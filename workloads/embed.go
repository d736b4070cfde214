// Package workloads holds the one workload that is built into the binary, for the demo.
package workloads

import _ "embed"

// Harbourline is the text of harbourline.yaml.
//
//go:embed harbourline.yaml
var Harbourline []byte
