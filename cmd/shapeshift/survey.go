package main

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/lab/bench/watch"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

func benchSurveyCommand() *cobra.Command {
	var path string
	var sites []string
	var over time.Duration
	cmd := &cobra.Command{
		Use:   "survey",
		Short: "Show what each node of a running cluster costs and carries: least, median and most",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			file, err := cluster.LoadFile(path)
			if err != nil {
				return err
			}
			var targets []watch.Target
			for _, n := range file.Nodes {
				if len(sites) == 0 || slices.Contains(sites, n.Site) {
					targets = append(targets, watch.Target{Name: n.Name, Site: n.Site, Admin: n.Admin})
				}
			}
			return watch.Survey(cmd.Context(), targets, over, cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&path, "cluster", cluster.FileName, "the file that lists the nodes")
	cmd.Flags().StringSliceVar(&sites, "sites", nil, "only these sites' nodes")
	cmd.Flags().DurationVar(&over, "over", 10*time.Second, "how long to watch")
	return cmd
}
