package main

import (
	"context"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func explainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain KEY",
		Short: "Show a key's traffic, its predicted and measured latency, and why its group has its plan",
		Args:  oneArgument,
	}
	show := withOutput(command, admin.PrintExplanation)
	return withClient(command, func(ctx context.Context, client admin.Client, args []string) error {
		var explanation admin.Explanation
		if err := client.Get(ctx, "/api/explain?key="+url.QueryEscape(args[0]), &explanation); err != nil {
			return err
		}
		return show(explanation)
	})
}
