// Shapeshift is a strongly consistent key-value store for several regions. This package only
// parses flags and wires the other packages together.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "shapeshift:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "shapeshift",
		Short:         "A multi-region key-value store that picks its own replication protocol",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(demoCommand())
	root.AddCommand(labCommand())
	root.AddCommand(benchCommand())
	root.AddCommand(chaosCommand())
	root.AddCommand(certsCommand())
	root.AddCommand(nodeCommand())
	root.AddCommand(adminCommands()...)
	root.AddCommand(backupCommand(), restoreCommand())
	return root
}
