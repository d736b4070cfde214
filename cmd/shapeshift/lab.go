package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

func labCommand() *cobra.Command {
	lab := parentCommand("lab", "Run several sites on this machine, and break them")
	dir := lab.PersistentFlags().String("dir", "", "the lab's directory (required)")
	lab.AddCommand(
		labUpCommand(dir),
		labVerb(dir, "kill NODE_OR_SITE", "Kill with SIGKILL"),
		labVerb(dir, "reboot NODE_OR_SITE", "Kill, and lose the machine's memory too; `lab start` brings it back"),
		labVerb(dir, "stop NODE_OR_SITE", "Stop with SIGTERM"),
		labVerb(dir, "start NODE_OR_SITE", "Start again whatever is down"),
		labVerb(dir, "wait NODE_OR_SITE", "Wait until it serves"),
		labVerb(dir, "pause NODE_OR_SITE", "Freeze with SIGSTOP"),
		labVerb(dir, "resume NODE_OR_SITE", "Undo a pause"),
		labVerb(dir, "wipe NODE_OR_SITE", "Kill, and delete the data; `lab start` brings it back empty"),
		labVerb(dir, "save-disk NODE_OR_SITE", "Copy the data, for a later rollback"),
		labVerb(dir, "rollback NODE_OR_SITE", "Kill, and put back the saved data; `lab start` brings it back"),
		labVerb(dir, "unmount NODE_OR_SITE", "Kill, and hide the data; `lab start` brings it back empty"),
		labVerb(dir, "mount NODE_OR_SITE", "Kill, and undo an unmount; `lab start` brings it back"),
		labVerb(dir, "add SITE", "Add a node, and print its name once it serves"),
		labVerb(dir, "cut SITE[,SITE]", "Cut those sites off from the others"),
		labVerb(dir, "cut-out SITE[,SITE]", "Lose only what those sites send to the others"),
		labVerb(dir, "cut-in SITE[,SITE]", "Lose only what the others send to those sites"),
		labVerb(dir, "cut-link SITE,SITE", "Cut only the link between two sites"),
		labVerb(dir, "cut-way FROM,TO", "Lose only what one site sends to another"),
		labVerb(dir, "heal", "End every cut"),
	)
	return lab
}

func labUpCommand(dir *string) *cobra.Command {
	var opts cluster.Options
	var topologyPath string
	up := &cobra.Command{
		Use:   "up",
		Short: "Start a lab, or resume the one in --dir, and run it until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			opts.Dir = *dir
			if cmd.Flags().Changed("nodes-per-site") && opts.NodesPerSite < 1 {
				return errors.New("--nodes-per-site must be at least 1")
			}
			if topologyPath != "" {
				if opts.Topology, err = topology.Load(topologyPath); err != nil {
					return err
				}
			}
			return runLab(cmd, opts)
		},
	}
	flags := up.Flags()
	flags.StringVar(&topologyPath, "topology", "", "a file of sites, delays and caps; a new lab needs one")
	flags.IntVar(&opts.NodesPerSite, "nodes-per-site", 0,
		fmt.Sprintf("nodes in each site (default %d)", cluster.DefaultNodesPerSite))
	flags.StringVar(&opts.Protocols, "protocols", "", "some of rowaa,quorum,owner,subset (default all)")
	flags.StringVar(&opts.Survive, "survive", "", "the loss to survive: node, site or two-sites (default site)")
	flags.Float64Var(&opts.CapScale, "cap-scale", 1, "multiply the topology's caps by this")
	flags.IntVar(&opts.MaxProcs, "max-procs", 0,
		"each node's GOMAXPROCS (default its share of the cores)")
	flags.StringVar(&opts.Binary, "node-binary", "", "the shapeshift that the nodes run (default this one)")
	flags.StringArrayVar(&opts.NodeFlags, "node-flag", nil,
		"a flag for every node, as in --node-flag=--cache-mib=64")
	return up
}

func runLab(cmd *cobra.Command, opts cluster.Options) error {
	ctx, stderr := cmd.Context(), cmd.ErrOrStderr()
	var up atomic.Bool // until then, a crash is reported as Start's error
	opts.Logger = slog.New(slog.NewTextHandler(stderr, nil))
	opts.OnCrash = func(crash cluster.Crash) {
		if up.Load() {
			fmt.Fprintln(stderr, crash)
		}
	}
	lab, err := cluster.Start(ctx, opts)
	if errors.Is(err, context.Canceled) {
		return nil
	}
	if err != nil {
		return err
	}
	up.Store(true)
	fmt.Fprintf(cmd.OutOrStdout(), "%d nodes serve, and are listed in %s\nDashboard: http://%s/\n",
		len(lab.Nodes()), filepath.Join(opts.Dir, cluster.FileName), lab.Nodes()[0].Admin)
	<-ctx.Done()
	return lab.Close()
}

// labVerb returns a command that passes its name and argument to the running lab.
func labVerb(dir *string, use, short string) *cobra.Command {
	_, argument, _ := strings.Cut(use, " ")
	return &cobra.Command{
		Use:   use,
		Short: short,
		RunE: func(cmd *cobra.Command, args []string) error {
			if *dir == "" || len(args) != len(strings.Fields(argument)) {
				usage := fmt.Sprintf("usage: %s --dir DIR %s", cmd.CommandPath(), argument)
				return errors.New(strings.TrimSpace(usage))
			}
			command := cluster.Command{Verb: cmd.Name(), Target: strings.Join(args, "")}
			answer, err := cluster.Send(cmd.Context(), *dir, command)
			if answer != "" {
				fmt.Fprintln(cmd.OutOrStdout(), answer)
			}
			return err
		},
	}
}
