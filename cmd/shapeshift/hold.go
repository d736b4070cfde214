package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func holdCommand() *cobra.Command {
	command := parentCommand("hold", "Keep a prefix's history beyond the retention, for a feed or a report")
	release := &cobra.Command{Use: "release NAME", Short: "End a hold, so that its history can be dropped", Args: oneArgument}
	command.AddCommand(
		setHoldCommand(),
		readCommand("list", "List the holds, with those of backups", "/api/holds", admin.PrintHolds),
		changeCommand(release, "/api/holds/release", func(args []string) any { return admin.Hold{Name: args[0]} }),
	)
	return command
}

func setHoldCommand() *cobra.Command {
	var request admin.Hold
	command := &cobra.Command{
		Use:     "set NAME",
		Short:   "Take a hold, or advance and renew it",
		Example: "  shapeshift hold set warehouse --prefix ship/ --ttl 24h",
		Args:    oneArgument,
	}
	prefixFlag(command, &request.Prefix)
	command.Flags().Int64Var((*int64)(&request.Revision), "revision", 0, "the oldest to keep (default: the hold's own, or else the present)")
	command.Flags().StringVar(&request.TTL, "ttl", "", "how long it lasts unless it is set again, up to 168h")
	_ = command.MarkFlagRequired("ttl")
	show := withOutput(command, func(w io.Writer, h admin.Hold) error { return admin.PrintHolds(w, []admin.Hold{h}) })
	return withClient(command, func(ctx context.Context, client admin.Client, args []string) error {
		request.Name = args[0]
		var granted admin.Hold
		if err := client.Exchange(ctx, "/api/holds/set", request, &granted); err != nil {
			return err
		}
		return show(granted)
	})
}
