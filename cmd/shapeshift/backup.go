package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
)

func backupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup {FILE | --to DESTINATION}",
		Short: "Save a snapshot of a live cluster's keys and policies",
		Long: "Save a snapshot of a live cluster's keys and policies. It holds every write that was\n" +
			"acknowledged before it began, and all or none of each transaction. FILE appears only\n" +
			"once it has been written to its end.\n\n" +
			"While groups are down it saves all the other keys, names those left out, and exits with\n" +
			"status 3. Such a partial backup never replaces an existing FILE: it goes to FILE.partial,\n" +
			"or if that exists to FILE.partial.2, and so on.\n\n" +
			"With --to the nodes write it themselves, in parallel. " + destinationHelp,
		Args: fileOr("to", "incremental", "keep-history", "s3-endpoint"),
	}
	var options backup.SaveOptions
	to, locate := command.Flags().String("to", "", "the `DESTINATION` that the nodes write to"), withS3(command)
	// This saves time and room in proportion to the keys that have not changed, and covers every moment since the last
	// backup. It is off because it is of no use without those before it. See journal/parallel-backups.md.
	command.Flags().BoolVar(&options.Incremental, "incremental", false, "save only the changes since the destination's last backup")
	// This lets an incremental backup come later than the nodes' retention. It is off because every replica then holds all
	// that is written meanwhile, and a voter's snapshot carries that too. Turn it on for a series of incremental backups,
	// if the disks have room. See journal/parallel-backups.md.
	keep := command.Flags().Duration("keep-history", 0,
		"how long the nodes then keep history for the next incremental backup (default: none, or with --incremental as the last one did)")
	return withClient(command, func(ctx context.Context, client admin.Client, args []string) (err error) {
		if len(args) == 0 {
			if options.To, err = locate(*to); err != nil {
				return err
			}
			if command.Flags().Changed("keep-history") {
				options.KeepHistory = keep
			}
			stored, err := backup.SaveTo(ctx, client, options, showProgress(command.ErrOrStderr()))
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "backup %s in %v\n", stored.ID, options.To)
			if stored.KeepHistory == 0 {
				fmt.Fprintln(command.OutOrStdout(), "without --keep-history, an incremental backup must follow within the nodes' retention")
			}
			return showSummary(command.OutOrStdout(), "saved", stored.ID, stored.Summary)
		}
		var summary backup.Summary
		path := args[0]
		err = writeWhole(&path, func(out io.Writer) (err error) {
			summary, err = backup.Save(ctx, client, out, showProgress(command.ErrOrStderr()))
			if len(summary.Omissions) > 0 {
				path = unusedName(path) // an older backup, even a partial one, may be the last that has those keys
			}
			return err
		})
		if err != nil {
			return err
		}
		return showSummary(command.OutOrStdout(), "saved", path, summary)
	})
}

func restoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore {FILE | --from DESTINATION | --abandon}",
		Short: "Load a backup into a new cluster, or one prefix into a live one",
		Long: "Load a backup into a new, empty cluster. The whole file is checked before anything\n" +
			"changes. Clients cannot use the keys until all are loaded. Every key gets version 1, and\n" +
			"new revisions in the order of its old ones. They are above the backup's, whatever the new\n" +
			"cluster's clocks say, and above the old cluster's later ones too, if the machines that\n" +
			"run both commands have correct clocks.\n\n" +
			"If the backup is partial, the keys that it lacks are named, and the exit status is 3.\n\n" +
			"With --prefix only that must be empty, and the other keys stay in use. If a restore is\n" +
			"interrupted, the same command resumes it. Its keys stay closed until then, or until\n" +
			"--abandon, with the same --prefix, gives it up.\n\n" +
			"With --from the nodes read the backup themselves, in parallel. " + destinationHelp,
	}
	// This is an action, and not a setting: it takes the place of a backup to restore. See journal/restore-into-a-cordon.md.
	abandon := command.Flags().Bool("abandon", false, "give up the unfinished restore of --prefix, and delete the keys that it has loaded")
	command.Args = func(command *cobra.Command, args []string) error {
		if !*abandon {
			return fileOr("from", "as-of", "s3-endpoint")(command, args)
		}
		if len(args) > 0 || slices.ContainsFunc([]string{"from", "as-of", "s3-endpoint", "check", "no-policies"}, command.Flags().Changed) {
			return errors.New("--abandon takes no backup; give only the --prefix of the restore, if it had one")
		}
		return nil
	}
	from, locate := command.Flags().String("from", "", "the `DESTINATION` that holds the backups"), withS3(command)
	var options backup.RestoreOptions
	command.Flags().Func("as-of", "the `MOMENT` to restore: a time, a revision or a backup's ID (default: the newest)", func(text string) (err error) {
		options.AsOf, err = backup.ParseMoment(text)
		return err
	})
	command.Flags().Func("prefix", "restore only the keys with this `PREFIX`", func(text string) (err error) {
		options.Prefix, err = admin.Key(text).Bytes()
		return err
	})
	// This finds a damaged backup before it is needed; its time was not measured. It is off because it restores nothing.
	// Turn it on after making or copying a backup. See journal/backup.md.
	check := command.Flags().Bool("check", false, "only check the backup, which needs no cluster")
	// This lets a backup go into a cluster that cannot meet its policies, and there is no other gain to measure. It is
	// off because keys may then be put in sites that those barred. Turn it on if the sites differ, and set the new
	// policies first. See journal/bug-keys-in-barred-sites.md.
	command.Flags().BoolVar(&options.NoPolicies, "no-policies", false, "leave out the policies and pins")
	return withClient(command, func(ctx context.Context, client admin.Client, args []string) (err error) {
		if *abandon {
			return abandonRestore(ctx, command.OutOrStdout(), client, options.Prefix)
		}
		name := "the backup"
		if len(args) > 0 {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			name, options.File = args[0], file
		} else if options.From, err = locate(*from); err != nil {
			return err
		}
		var summary backup.Summary
		verb, progress := "restored", showProgress(command.ErrOrStderr())
		if *check {
			verb = "checked"
			summary, err = backup.Check(ctx, options, progress)
		} else {
			summary, err = backup.Restore(ctx, client, options, progress)
		}
		if err != nil && !errors.Is(err, backup.ErrLeasesEnded) {
			return err
		}
		return errors.Join(err, showSummary(command.OutOrStdout(), verb, name, summary))
	})
}

// unusedName returns the first of path, path.partial, path.partial.2 and so on that names nothing.
func unusedName(path string) string {
	for n, name := 1, path; ; n++ {
		if _, missing := os.Lstat(name); missing != nil {
			return name
		}
		name = path + ".partial"
		if n > 1 {
			name += fmt.Sprint(".", n)
		}
	}
}

// writeWhole makes a file durably and all at once, so that a failure leaves any older one as it was.
// write may change the path to another in the same directory.
func writeWhole(path *string, write func(io.Writer) error) error {
	if info, err := os.Lstat(*path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file; give another name", *path)
	}
	dir, err := os.Open(filepath.Dir(*path))
	if err != nil {
		return err
	}
	defer dir.Close()
	file, err := os.CreateTemp(dir.Name(), filepath.Base(*path)+".*.tmp")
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
	if err := os.Rename(file.Name(), *path); err != nil {
		return err
	}
	return dir.Sync()
}

// showSummary returns errPartial if the backup lacks any keys.
func showSummary(out io.Writer, verb, path string, s backup.Summary) error {
	fmt.Fprintf(out, "%s %v, of cluster %s at revision %d (%s)\n",
		verb, s.Size, s.Cluster, s.Revision, s.Time.Format(time.RFC3339))
	if s.Auth != nil {
		fmt.Fprintf(out, "with %d users and %d roles; Auth was %s\n",
			len(s.Auth.Users), len(s.Auth.Roles), map[bool]string{true: "on", false: "off"}[s.Auth.Enabled])
	}
	for _, doubt := range s.Doubts {
		fmt.Fprintln(out, "CHECK:", doubt)
	}
	if len(s.Omissions) == 0 {
		return nil
	}
	for _, omission := range s.Omissions {
		fmt.Fprintf(out, "MISSING %v: %s\n", omission.Range, omission.Why)
	}
	return fmt.Errorf("%s is %w: it lacks the keys marked MISSING, which could not be read", path, errPartial)
}
