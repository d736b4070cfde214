package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/lab/chaos"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

type chaosFlags struct {
	run          chaos.Config
	lab          cluster.Options
	topologyPath string
	clusterPath  string
	readers      bool
	pieces       bool
}

func chaosCommand() *cobra.Command {
	var f chaosFlags
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Break a cluster under load, and check what its clients saw against every promise",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			f.run.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			f.run.Faults = slices.DeleteFunc(f.run.Faults, func(name string) bool { return name == "none" })
			if f.run.Seed == 0 {
				f.run.Seed = uint64(time.Now().Unix())
			}
			if f.run.Prefix == "" {
				f.run.Prefix = fmt.Sprintf("chaos-%d/", f.run.Seed)
			}
			if err := f.run.Validate(); err != nil {
				return err
			}
			if f.clusterPath != "" {
				return recordCluster(cmd, f)
			}
			return breakLab(cmd, f)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&f.run.Duration, "duration", 3*time.Minute, "how long to keep up the load")
	flags.Uint64Var(&f.run.Seed, "seed", 0, "chooses the faults, changes and requests (default the time)")
	flags.Float64Var(&f.run.Rate, "rate", chaos.DefaultRate, "tasks a second, each of up to three requests")
	flags.BoolVar(&f.run.Changes, "changes", true, "force switches, leader moves, splits and merges")
	flags.BoolVar(&f.run.Adds, "adds", true, "sell out one count of places after another, by adds from every site")
	flags.BoolVar(&f.run.Leases, "leases", true, "take leases, and contend with them for a lock and in an election")
	flags.BoolVar(&f.run.Restores, "restores", true, "back up, delete and restore a prefix, over and over (not with --cluster)")
	flags.StringSliceVar(&f.run.Faults, "faults", chaos.FaultNames(), "the kinds of fault, or none")
	// This leaves no kind of fault untried; one such round took 90,030 requests. It is off because the run then outlasts
	// --duration. Turn it on for a short run that must cover them all. See journal/chaos-operators.md.
	flags.BoolVar(&f.run.EachFault, "each-fault", false, "go on until every kind of fault has been used")
	// It is off because a run then spends much of its time on splits and merges that no store of its size would make. Turn it on
	// after a change to snapshots, splits or merges. See journal/ranges.md.
	flags.BoolVar(&f.pieces, "pieces", false, "copy even small groups in pieces, as large ones are (not with --cluster)")
	flags.BoolVar(&f.readers, "readers", true, "end by checking, in a second small lab, that writes wait for their readers")
	flags.StringVar(&f.run.Prefix, "prefix", "", "of every key; it must be unused (default chaos-SEED/)")
	flags.StringVar(&f.run.History, "history", "", "the file to record in (default in the lab's directory)")
	flags.StringVar(&f.clusterPath, "cluster", "", "only record, against the nodes in this file")
	flags.StringVar(&f.topologyPath, "topology", "topologies/five-regions.yaml", "the lab's sites and delays")
	flags.IntVar(&f.lab.NodesPerSite, "nodes-per-site", cluster.DefaultNodesPerSite, "nodes in each site")
	flags.StringVar(&f.lab.Dir, "dir", "", "a new directory for the lab (default one that is kept on failure)")
	flags.StringArrayVar(&f.lab.NodeFlags, "node-flag", nil, "a flag for every node, as in --node-flag=--clock-error=5ms")
	flags.StringVar(&f.lab.Binary, "binary", "", "the shapeshift that the nodes run (default this one)")
	command.AddCommand(chaosCheckCommand())
	return command
}

func recordCluster(cmd *cobra.Command, f chaosFlags) error {
	if f.run.History == "" {
		return errors.New("--cluster needs --history FILE to record in")
	}
	file, err := cluster.LoadFile(f.clusterPath)
	if err != nil {
		return err
	}
	f.run.Logger.Info("recording", "seed", f.run.Seed, "prefix", f.run.Prefix)
	if err := chaos.Record(cmd.Context(), file.Nodes, f.run); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Recorded. Now run: shapeshift chaos check %s\n", f.run.History)
	return nil
}

func breakLab(cmd *cobra.Command, f chaosFlags) (err error) {
	if f.lab.Topology, err = topology.Load(f.topologyPath); err != nil {
		return err
	}
	if f.lab.Dir == "" {
		if f.lab.Dir, err = os.MkdirTemp("", "shapeshift-chaos-"); err != nil {
			return err
		}
		defer func() {
			if err == nil {
				err = os.RemoveAll(f.lab.Dir)
			}
		}()
	} else if entries, _ := os.ReadDir(f.lab.Dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; give --dir a new directory", f.lab.Dir)
	}
	if f.run.History == "" {
		f.run.History = filepath.Join(f.lab.Dir, "history.json.gz")
	}
	f.lab.DiskFaults = slices.ContainsFunc(f.run.Faults, chaos.StrikesDisk)
	if err := cluster.CanFaultDisks(); err != nil && f.lab.DiskFaults {
		f.run.Logger.Warn("leaving out the faults of disks", "err", err)
		f.run.Faults, f.lab.DiskFaults = slices.DeleteFunc(f.run.Faults, chaos.StrikesDisk), false
	}
	f.run.Logger.Info("starting a lab", "seed", f.run.Seed, "dir", f.lab.Dir)
	options := f.lab
	if f.pieces {
		options.NodeFlags = slices.Concat(chaos.PieceFlags, options.NodeFlags)
	}
	lab, err := cluster.Start(cmd.Context(), options)
	if err != nil {
		return err
	}
	if err := lab.WaitSettled(cmd.Context()); err != nil {
		return errors.Join(err, lab.Close())
	}
	err = errors.Join(chaos.Run(cmd.Context(), lab, f.run), lab.Close())
	for _, crash := range lab.Crashes() {
		err = errors.Join(err, crash)
	}
	h, loadErr := history.Load(f.run.History)
	if err = errors.Join(err, loadErr); loadErr == nil {
		err = errors.Join(err, checkHistory(cmd, h))
	}
	if f.pieces {
		err = errors.Join(err, checkPieces(cmd, lab))
	}
	if f.readers && cmd.Context().Err() == nil {
		err = errors.Join(err, checkReaders(cmd, f))
	}
	if err != nil {
		return fmt.Errorf("%w\nThe seed was %d. The history and the logs are in %s", err, f.run.Seed, f.lab.Dir)
	}
	return nil
}

func checkPieces(cmd *cobra.Command, lab *cluster.Lab) error {
	pieces, err := chaos.CountPieces(lab)
	switch {
	case err != nil:
		return err
	case pieces == 0:
		return errors.New("no group was copied in pieces; run for longer, with faults such as wipe-node")
	}
	fmt.Fprintf(cmd.OutOrStdout(), "\nAt least %d pieces were split off to be copied.\n", pieces)
	return nil
}

func checkReaders(cmd *cobra.Command, f chaosFlags) error {
	f.run.Logger.Info("starting a lab whose reads get no help from the clocks")
	h, err := chaos.RunReaders(cmd.Context(), filepath.Join(f.lab.Dir, "readers"), f.lab.Binary, f.lab.NodeFlags...)
	if err != nil {
		return fmt.Errorf("the readers were not tested: %w", err)
	}
	report := history.Check(h)
	fmt.Fprint(cmd.OutOrStdout(), "\nAt a far reader, with no help from the clocks:\n\n", report.Of(chaos.ReaderPromises...))
	if slices.ContainsFunc(report.Failed(), func(p history.Promise) bool { return slices.Contains(chaos.ReaderPromises, p) }) {
		return errors.New("not kept: a write waits for its readers")
	}
	return nil
}

func chaosCheckCommand() *cobra.Command {
	var uncertainty time.Duration
	var faultsPath string
	check := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check the histories of one run against every promise",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if len(paths) > 1 && !cmd.Flags().Changed("clock-uncertainty") {
				return errors.New("several histories need --clock-uncertainty, such as 20ms")
			}
			h, err := history.Load(paths...)
			if err == nil && faultsPath != "" {
				err = h.LoadFaults(faultsPath)
			}
			if err != nil {
				return err
			}
			h.Uncertainty = uncertainty
			return checkHistory(cmd, h)
		},
	}
	check.Flags().DurationVar(&uncertainty, "clock-uncertainty", 0,
		"how far any recorder's clock may have been from the true time")
	check.Flags().StringVar(&faultsPath, "fault-log", "", "a file of the faults that were applied by other means")
	return check
}

func checkHistory(cmd *cobra.Command, h *history.History) error {
	report := history.Check(h)
	fmt.Fprint(cmd.OutOrStdout(), report)
	var failed []string
	for _, promise := range report.Failed() {
		failed = append(failed, strings.TrimSpace(promise.String()))
	}
	if failed != nil {
		return fmt.Errorf("not kept: %s", strings.Join(failed, "; "))
	}
	return nil
}
