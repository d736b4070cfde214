package node

import "github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"

// places is how many connections each of a node's listeners may have open.
type places struct{ client, peer, admin int }

// connectionPlaces shares out the files that the store leaves, so that no port can take another's, or the store's.
// As many as the peers' port has are kept back, for the connections that the node dials, its log and its other files.
func connectionPlaces() places {
	files := mvcc.FilesLeft()
	p := places{peer: min(files/4, 8192), admin: min(files/16, 2048)}
	p.client = files - 2*p.peer - p.admin
	return p
}
