package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func checkCommand() *cobra.Command {
	var request admin.CheckRequest
	command := &cobra.Command{
		Use:   "check",
		Short: "Compare the replicas' checksums now",
		Long: "Compare the checksums of every group's replicas now, as the nodes do by themselves in the background,\n" +
			"and wait for the result. A replica that differs from the majority stops serving, and is rebuilt.\n" +
			"The command fails unless all the replicas of all the groups took part and agreed.\n\n" +
			"If replicas differ and no majority agrees, none is replaced, and their group serves no client. Compare the files in\n" +
			"evidence/ in their nodes' data directories, and name the node that is right with --trust.",
		Example: "  shapeshift check --prefix ship/genoa/",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar((*string)(&request.Prefix), "prefix", "", `only the groups with such keys; \xNN for any byte`)
	flags.StringVar(&request.Trust, "trust", "", "the node to rebuild from, in groups where no majority agreed")
	show := withOutput(command, admin.PrintCheck)
	return withClient(command, func(ctx context.Context, client admin.Client, _ []string) error {
		shownAt := time.Now()
		report, err := client.Check(ctx, request, func(r admin.CheckReport) {
			if time.Since(shownAt) > 5*time.Second {
				shownAt = time.Now()
				command.PrintErrf("checked %d of %d groups\n", len(r.Groups)-r.Pending, len(r.Groups))
			}
		})
		if err != nil {
			return err
		}
		if err := show(report); err != nil || report.Failed() == 0 {
			return err
		}
		return fmt.Errorf("%d of %d groups did not pass the check", report.Failed(), len(report.Groups))
	})
}
