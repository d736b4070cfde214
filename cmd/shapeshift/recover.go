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
			"If groups only wait for a silent node to check a rebooted one (`disk-check`), give --no-disk-was-restored instead.\n" +
			"That acts at once, removes nobody, and loses nothing if it is true.\n\n" +
			"Otherwise it first shows what it would do and what may be lost. The lost nodes are removed for good.\n\n" +
			"If the system group has lost its majority too, the survivors found a NEW STORE. That has a new cluster\n" +
			"ID, needs new client ports (see `shapeshift listen`), and stops any old node that it reaches. The old\n" +
			"store serves again if its majority wakes, so this goes ahead only with --lost and --they-are-off.\n" +
			"So does a recovery in place, if the system group needs a voter that has rebooted and waits for the lost nodes.\n\n" +
			"If it is interrupted, run it again. It exits with 3 if it has finished, and keys are in doubt: see `shapeshift doubt`.",
		Example: "  shapeshift recover --admin genoa-1:2381 --no-disk-was-restored\n" +
			"  shapeshift recover --admin genoa-1:2381\n" +
			"  shapeshift recover --admin genoa-1:2381 --lost newark,rotterdam,singapore --they-are-off --yes",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringSliceVar(&request.Lost, "lost", nil, "the nodes or sites that are gone (default: all that do not answer)")
	// This lets a recovery found a new store, or waive the system group's check (journal/bug-waived-copy.md).
	// It is off because the lost nodes may only be cut off, and would
	// then serve on as a second cluster: 93 stale reads and 93 doomed writes in journal/sixth-audit.md. Turn it on once
	// they are known to be off. See journal/new-store.md.
	flags.BoolVar(&request.TheyAreOff, "they-are-off", false, "the nodes of --lost are off and stay off, or have lost their disks for good")
	// This ends the outage of keys that no survivor has; there is no gain to measure beyond that. It is off because
	// their data is then given up. Turn it on when no disk with them will return. See
	// journal/bug-given-up-nodes-serve.md.
	flags.BoolVar(&request.AllowEmpty, "allow-empty", false, "bring back empty the keys that no survivor has")
	// This saves the question, and there is no other gain to measure. It is off because a recovery can lose writes. Turn
	// it on where nobody can answer, once the plan has been read. See journal/recovery.md.
	flags.BoolVar(&request.Apply, "yes", false, "go ahead without asking")
	// This ends an outage in a few seconds, without giving anybody up. It is off because a node cannot tell that its disk is an old
	// copy, and one that is could then lose acknowledged writes. Turn it on when groups wait in `disk-check`, and you know that
	// no disk has been put back or cloned. See journal/away-notes.md.
	flags.BoolVar(&request.NoDiskWasRestored, "no-disk-was-restored", false,
		"no node runs on a snapshot, backup or clone of a disk, so rebooted voters need not wait for silent ones")
	show := withOutput(command, admin.PrintRecovery)
	return withClient(command, func(ctx context.Context, client admin.Client, _ []string) error {
		if request.NoDiskWasRestored {
			return waive(ctx, client, request, show)
		}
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
			if (answer.Applied || answer.Idle()) && len(answer.InDoubt) > 0 {
				return errInDoubt
			}
			if answer.Applied || answer.Idle() || !confirmRecovery(ctx, command, request, answer) {
				return nil
			}
			request = request.Confirming(answer)
		}
	})
}

// waive gives the operator's word that no disk was restored. The flag is that word, so it needs no --yes.
func waive(ctx context.Context, client admin.Client, request admin.RecoverRequest, show func(admin.Recovery) error) error {
	request.Apply = false
	var answer admin.Recovery
	if err := client.Exchange(ctx, "/api/recover", request, &answer); err != nil {
		return err
	}
	if answer.Waiver == nil {
		return errors.New("that node's release does not know --no-disk-was-restored, and has changed nothing; ask an upgraded one")
	}
	if err := show(answer); err != nil {
		return err
	}
	if len(answer.Waiver.StillDown) > 0 {
		return errors.New("some groups have no majority; start more nodes, or if they are gone for good, run `shapeshift recover`")
	}
	return nil
}

// confirmRecovery asks whether to go ahead if there is a person to ask, and otherwise says how to.
func confirmRecovery(ctx context.Context, command *cobra.Command, asked admin.RecoverRequest, plan admin.Recovery) bool {
	out := command.ErrOrStderr()
	var flags []string
	if len(plan.Lost) > 0 {
		flags = append(flags, "--lost", strings.Join(plan.Lost, ","))
	}
	if plan.MustBeOff {
		flags = append(flags, "--they-are-off")
	}
	if named := len(asked.Lost) > 0 || len(plan.Lost) == 0; plan.MustBeOff && !(named && asked.TheyAreOff) {
		fmt.Fprintln(out, "\nNothing has been changed. Once you know that they are off, run it again with", strings.Join(flags, " "))
		return false
	}
	if asJSON, _ := command.Flags().GetBool("json"); asJSON || !term.IsTerminal(int(os.Stdin.Fd())) {
		fmt.Fprintln(out, "\nNothing has been changed. To go ahead, run it again with", strings.Join(append(flags, "--yes"), " "))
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
			fmt.Fprintln(out, "Recovering, which takes up to a minute.")
			return true
		}
	case <-ctx.Done():
	}
	fmt.Fprintln(out, "Nothing has been changed.")
	return false
}

func listenCommand() *cobra.Command {
	var request admin.ListenRequest
	command := &cobra.Command{
		Use:   "listen",
		Short: "Give a node a new client port, after recover has founded a new store",
		Long: "Give a node a new client port, after recover has founded a new store.\n\n" +
			"A new store takes no clients on any port of the old one, so that none can mistake it for that. The\n" +
			"node listens on the new port at once, advertises it, and keeps it through restarts. Restarting it\n" +
			"with new ports in --listen-client and --advertise-client does as well.",
		Example: "  shapeshift listen --admin genoa-1:2381 --port 2479",
		Args:    cobra.NoArgs,
	}
	command.Flags().Uint16Var(&request.Port, "port", 0, "the new port (required)")
	show := withOutput(command, admin.PrintListening)
	return withClient(command, func(ctx context.Context, client admin.Client, _ []string) error {
		var answer admin.Listening
		if err := client.Exchange(ctx, "/api/listen", request, &answer); err != nil {
			return err
		}
		return show(answer)
	})
}
