package node

import (
	"fmt"
	"runtime/debug"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
)

// Version names this build, and the formats that another must share to join it or take over its disk.
func Version() string {
	release := "(devel)"
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		release = build.Main.Version
	}
	return fmt.Sprintf("%s, wire format %d, disk format %d", release, wire.Version, datadir.Format)
}
