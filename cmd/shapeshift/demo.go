package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/lab/demo"
)

func demoCommand() *cobra.Command {
	var opts demo.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start five regions on this machine, play Harbourline's day, and show the dashboard",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !(min(opts.Scale, opts.TimeScale) > 0) || opts.NodesPerSite < 1 || opts.Days < 0 {
				return errors.New("--scale, --time-scale and --nodes-per-site must be above 0, and --days not below")
			}
			// Neither a closed terminal nor a closed pipe may end the process before it has cleaned up.
			signal.Ignore(syscall.SIGPIPE)
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
			defer stop()
			opts.Program, opts.Out = os.Args[0], cmd.OutOrStdout()
			if strings.Contains(opts.Program, "go-build") { // where `go run` keeps it
				opts.Program = "go run ./cmd/shapeshift"
			}
			return demo.Run(ctx, opts)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&opts.Days, "days", 1, "days to play; 0 goes on until Ctrl-C")
	flags.IntVar(&opts.Port, "port", 0,
		fmt.Sprintf("the dashboard's port (default %d, if it is free)", demo.DefaultPort))
	flags.Float64Var(&opts.Scale, "scale", demo.ScaleFor(runtime.GOMAXPROCS(0)),
		"the share of Harbourline's traffic and data; the default suits this machine")
	flags.IntVar(&opts.NodesPerSite, "nodes-per-site", 1, "nodes in each site")
	flags.Float64Var(&opts.TimeScale, "time-scale", 1, "multiply the day's five minutes by this")
	return cmd
}
