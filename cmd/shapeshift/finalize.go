package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func finalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "End an upgrade: start using the new release's formats, for good",
		Long: "End an upgrade, once every node is up and runs the new release. The cluster starts to use that\n" +
			"release's formats and features. Until then the old binary can be put back; afterwards it is refused.",
		Args: cobra.NoArgs,
	}
	show := withOutput(command, admin.PrintVersion)
	return withClient(command, func(ctx context.Context, client admin.Client, _ []string) error {
		var answer admin.ClusterVersion
		if err := client.Exchange(ctx, "/api/finalize", struct{}{}, &answer); err != nil {
			return err
		}
		return show(answer)
	})
}
