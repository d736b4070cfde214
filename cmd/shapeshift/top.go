package main

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func topCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Sample every node's requests for two seconds, and list the busiest keys, users and tags",
		Args:  cobra.NoArgs,
	}
	by := command.Flags().String("by", "", "key, user or tag (default: all three)")
	show := withOutput(command, admin.PrintTop)
	return withClient(command, func(ctx context.Context, client admin.Client, _ []string) error {
		if !slices.Contains([]string{"", "key", "user", "tag"}, *by) {
			return errors.New("--by must be key, user or tag")
		}
		var top admin.Top
		if err := client.Get(ctx, "/api/top", &top); err != nil {
			return err
		}
		switch *by {
		case "key":
			top.Users, top.Tags = nil, nil
		case "user":
			top.Keys, top.Tags = nil, nil
		case "tag":
			top.Keys, top.Users = nil, nil
		}
		return show(top)
	})
}
