package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
)

func restoresCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restores",
		Short: "List the unfinished restores, whose keys clients cannot use",
		Long: "List the unfinished restores, whose keys clients cannot use. Each may still be running.\n" +
			"If it is not, run its command again, or give it up with `restore --abandon`.",
		Args: cobra.NoArgs,
	}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return withClient(command, func(ctx context.Context, client admin.Client, _ []string) error {
		all, err := backup.Unfinished(ctx, client)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return json.NewEncoder(command.OutOrStdout()).Encode(all)
		case len(all) == 0:
			_, err := fmt.Fprintln(command.OutOrStdout(), "no restore is unfinished")
			return err
		}
		out := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(out, "PREFIX\tBEGAN\tOF CLUSTER\tAS OF REVISION")
		for _, each := range all {
			began := clock.Time(each.Cordon.ID.Began).UTC().Format(time.RFC3339)
			fmt.Fprintf(out, "\"%s\"\t%s\t%s\t%d\n", each.Prefix, began, admin.Quote(each.Cordon.Cluster), each.Cordon.Revision)
		}
		return out.Flush()
	})
}

func abandonRestore(ctx context.Context, out io.Writer, client admin.Client, prefix string) error {
	opened, err := backup.Abandon(ctx, client, prefix)
	switch {
	case err != nil:
	case opened:
		_, err = fmt.Fprintln(out, "the restore had already begun to open its keys, so it has been finished; delete them if you do not want them")
	default:
		_, err = fmt.Fprintln(out, "the restore has been abandoned; the keys that it loaded are gone, and clients can use the prefix")
	}
	return err
}
