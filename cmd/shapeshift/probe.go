package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// probeCommand exists because Kubernetes' own HTTP and gRPC probes cannot present a client certificate.
func probeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:       "probe healthz|readyz",
		Short:     "Fail unless a node is alive, or ready; for a container's probes",
		ValidArgs: []string{"healthz", "readyz"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	return withClient(command, func(ctx context.Context, client admin.Client, args []string) error {
		return client.Get(ctx, "/"+args[0], nil)
	})
}
