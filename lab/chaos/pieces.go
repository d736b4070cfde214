package chaos

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

// PieceFlags have nodes copy the small groups of a run in pieces, as they do large ones. Every fault that ends in a snapshot
// then splits and merges groups too.
var PieceFlags = []string{"--max-range-bytes=4096", "--min-piece-bytes=4096"}

// CountPieces returns at least how many pieces a lab's nodes have split off to copy them. Their logs leave out some.
func CountPieces(lab *cluster.Lab) (pieces int, _ error) {
	for _, node := range lab.Nodes() {
		log, err := os.ReadFile(filepath.Join(lab.Dir(), node.Name+".log"))
		if err != nil {
			return 0, err
		}
		pieces += bytes.Count(log, []byte(" reason=copying"))
	}
	return pieces, nil
}
