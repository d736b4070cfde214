// Package topologies holds the one topology that is built into the binary, for the demo.
package topologies

import _ "embed"

// FiveRegions is the text of five-regions.yaml.
//
//go:embed five-regions.yaml
var FiveRegions []byte
