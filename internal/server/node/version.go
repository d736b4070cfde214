package node

import (
	"fmt"
	"runtime/debug"

	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

// Version names this build, the cluster versions that it runs in, and the formats of the latest of those.
func Version() string {
	return fmt.Sprintf("%s, wire format %d, disk format %d, for cluster version %v",
		release(), version.Latest, version.Latest.DiskFormat(), version.From(version.Oldest))
}

func release() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}
