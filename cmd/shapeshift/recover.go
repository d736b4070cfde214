package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func recoverCommand() *cobra.Command {
	var request admin.RecoverRequest
	command := &cobra.Command{
		Use:   "recover",
		Short: "Bring back the groups whose majority is gone for good; may lose writes",
		Long: "Bring back the groups whose majority is gone for good, from the best surviving replicas.\n\n" +
			"It first shows what it would do and what may be lost. The lost nodes are removed for good, so make\n" +
			"sure that they are down, and not merely cut off: they could otherwise go on serving their own clients.\n" +
			"If they are half of the sites or more, it goes ahead only with --lost and --they-are-off.\n" +
			"If it is interrupted, run it again. It exits with 3 if it has finished, and keys are in doubt: see `shapeshift doubt`.",
		Example: "  shapeshift recover --admin genoa-1:2381\n" +
			"  shapeshift recover --admin genoa-1:2381 --lost newark,rotterdam,singapore --they-are-off --yes",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringSliceVar(&request.Lost, "lost", nil, "the nodes or sites that are gone (default: all that do not answer)")
	// This lets a recovery give up half of the sites or more. It is off because those may only be cut off, and would
	// then serve on as a second cluster: 93 stale reads and 93 doomed writes in journal/sixth-audit.md. Turn it on once
	// they are known to be off. See journal/bug-recover-takes-a-cut-for-a-loss.md.
	flags.BoolVar(&request.TheyAreOff, "they-are-off", false, "you have made sure that the nodes of --lost are off, and stay off")
	// This ends the outage of keys that no survivor has; there is no gain to measure beyond that. It is off because
	// their data is then given up. Turn it on when no disk with them will return. See
	// journal/bug-given-up-nodes-serve.md.
	flags.BoolVar(&request.AllowEmpty, "allow-empty", false, "bring back empty the keys that no survivor has")
	// This keeps the last writes, which may have been acknowledged; how many was not measured. It is off because some
	// may have been refused, and would then take effect. Turn it on if losing a write is worse than that, after reading
	// the list. See journal/bug-recover-torn-transactions.md.
	flags.BoolVar(&request.ApplyUnconfirmed, "apply-unconfirmed", false,
		"keep the writes that no survivor knows to be committed, though some may have been refused")
	// This saves the question, and there is no other gain to measure. It is off because a recovery can lose writes. Turn
	// it on where nobody can answer, once the plan has been read. See journal/recovery.md.
	flags.BoolVar(&request.Apply, "yes", false, "go ahead without asking")
	show := withOutput(command, admin.PrintRecovery)
	return withClient(command, func(ctx context.Context, client admin.Client, _ []string) error {
		for {
			var answer admin.Recovery
			if err := client.Exchange(ctx, "/api/recover", request, &answer); err != nil {
				return err
			}
			if err := show(answer); err != nil {
				return err
			}
			if answer.Applied && answer.LeftDown() > 0 {
				return errors.New("keys that no survivor has are still down; --allow-empty brings them back empty")
			}
			if answer.Applied && len(answer.InDoubt) > 0 {
				return errInDoubt
			}
			if answer.Applied || answer.Idle() || !confirmRecovery(ctx, command, request, answer) {
				return nil
			}
			// Naming the nodes makes sure that none is given up which the operator has not seen in the plan.
			request.Lost, request.Apply = answer.Lost, true
		}
	})
}

// confirmRecovery asks whether to go ahead if there is a person to ask, and otherwise says how to.
func confirmRecovery(ctx context.Context, command *cobra.Command, asked admin.RecoverRequest, plan admin.Recovery) bool {
	out := command.ErrOrStderr()
	if plan.MustBeOff && (len(asked.Lost) == 0 || !asked.TheyAreOff) {
		fmt.Fprintf(out, "\nNothing has been changed. Once you know that they are off, run it again with --lost %s --they-are-off\n",
			strings.Join(plan.Lost, ","))
		return false
	}
	if asJSON, _ := command.Flags().GetBool("json"); asJSON || !term.IsTerminal(int(os.Stdin.Fd())) {
		flags := "--yes"
		if len(plan.Lost) > 0 {
			flags = fmt.Sprintf("--lost %s --yes", strings.Join(plan.Lost, ","))
		}
		if plan.MustBeOff {
			flags += " --they-are-off"
		}
		fmt.Fprintln(out, "\nNothing has been changed. To go ahead, run it again with", flags)
		return false
	}
	fmt.Fprint(out, "\nThis cannot be undone. Type yes to go ahead: ")
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		typed <- strings.TrimSpace(line)
	}()
	select {
	case line := <-typed:
		if line == "yes" {
			fmt.Fprintln(out, "Recovering, which takes 15 to 40 seconds. Keep the lost nodes off meanwhile.")
			return true
		}
	case <-ctx.Done():
	}
	fmt.Fprintln(out, "Nothing has been changed.")
	return false
}
