// Shapeshift is a strongly consistent key-value store for several regions. This package only
// parses flags and wires the other packages together.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/server/node"
)

// errLogged is a failure that has been reported already.
var errLogged = errors.New("see the log")

// errPartial is a backup that is sound, but lacks some keys. Scripts can tell it by its exit status.
var errPartial = errors.New("a PARTIAL backup")

// errInDoubt has the same status, for a recovery that has finished.
var errInDoubt = errors.New("the recovery has finished, but some keys are IN DOUBT, and unavailable; see `shapeshift doubt`")

// So has errStillInDoubt, for an accept that has done what it could.
var errStillInDoubt = errors.New("some keys are still IN DOUBT, since each may lack a write; " +
	"export them, accept them without --apply, and then mend them")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	if !errors.Is(err, errLogged) {
		fmt.Fprintln(os.Stderr, "shapeshift:", err)
	}
	if errors.Is(err, errPartial) || errors.Is(err, errInDoubt) || errors.Is(err, errStillInDoubt) {
		os.Exit(3)
	}
	os.Exit(1)
}

func rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:           "shapeshift",
		Short:         "A multi-region key-value store that picks its own replication protocol",
		Version:       node.Version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	section := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, command := range commands {
			command.GroupID = title
		}
		root.AddCommand(commands...)
	}
	section("Try it:", demoCommand(), labCommand(), benchCommand(), chaosCommand())
	section("Run it:", nodeCommand(), initCommand(), certsCommand(), backupCommand(), backupsCommand(), restoreCommand(),
		restoresCommand())
	section("Look at a cluster:", lookingCommands()...)
	section("Change a cluster:", changingCommands()...)
	return root
}

// oneArgument is for a command that takes just one, which its usage line names.
func oneArgument(command *cobra.Command, args []string) error {
	if len(args) != 1 {
		return fmt.Errorf("usage: %s", command.UseLine())
	}
	return nil
}

// parentCommand only holds others, and refuses a name that is none of them.
func parentCommand(use, short string) *cobra.Command {
	help := func(command *cobra.Command, _ []string) error { return command.Help() }
	return &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: help}
}
