package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
)

func backupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a snapshot of a live cluster's keys and policies",
		Long: "Save a snapshot of a live cluster's keys and policies. It holds every write that was\n" +
			"acknowledged before it began, and all or none of each transaction. FILE appears only\n" +
			"once it is whole.",
		Args: oneArgument,
	}
	return withClient(command, func(ctx context.Context, client admin.Client, args []string) error {
		var summary backup.Summary
		err := writeWhole(args[0], func(out io.Writer) (err error) {
			summary, err = backup.Save(ctx, client, out, showProgress(command.ErrOrStderr()))
			return err
		})
		if err == nil {
			showSummary(command.OutOrStdout(), "saved", summary)
		}
		return err
	})
}

func restoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Load a backup into a new, empty cluster",
		Long: "Load a backup into a new, empty cluster. The whole file is checked before anything\n" +
			"changes. Keep clients away until it is done. Every key gets version 1, and a new\n" +
			"revision above the old cluster's, whatever the new cluster's clocks say.",
		Args: oneArgument,
	}
	check := command.Flags().Bool("check", false, "only check the file, which needs no cluster")
	noPolicies := command.Flags().Bool("no-policies", false, "leave out the policies and pins")
	return withClient(command, func(ctx context.Context, client admin.Client, args []string) error {
		file, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		var summary backup.Summary
		verb, progress := "restored", showProgress(command.ErrOrStderr())
		if *check {
			verb = "checked"
			summary, err = backup.Check(ctx, file, progress)
		} else {
			summary, err = backup.Restore(ctx, client, file, !*noPolicies, progress)
		}
		if err == nil {
			showSummary(command.OutOrStdout(), verb, summary)
		}
		return err
	})
}

// writeWhole makes a file durably and all at once, so that a failure leaves any older one as it was.
func writeWhole(path string, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file; give another name", path)
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	file, err := os.CreateTemp(dir.Name(), filepath.Base(path)+".*.partial")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := write(file); err != nil {
		file.Close()
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return dir.Sync()
}

func showProgress(out io.Writer) backup.Progress {
	const every = 2 * time.Second
	shown := time.Now()
	return func(stage string, done, total backup.Size) {
		if time.Since(shown) < every {
			return
		}
		shown = time.Now()
		share := ""
		if total.Bytes >= done.Bytes && total.Bytes > 0 {
			share = fmt.Sprintf(" (%d%%)", 100*done.Bytes/total.Bytes)
		}
		fmt.Fprintf(out, "%s: %v%s\n", stage, done, share)
	}
}

func showSummary(out io.Writer, verb string, s backup.Summary) {
	fmt.Fprintf(out, "%s %v, of cluster %s at revision %d (%s)\n",
		verb, s.Size, s.Cluster, s.Revision, s.Time.Format(time.RFC3339))
}
