package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func quotaCommand() *cobra.Command {
	command := parentCommand("quota", "Set and list users' classes and rates")
	command.AddCommand(setQuotaCommand(), readCommand("list", "List the users who have a quota", "/api/quotas", admin.PrintQuotas))
	return command
}

func setQuotaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set USER",
		Short: "Change a user's class or rates",
		Long: "Change a user's class or rates, which hold while Auth is on. What is not given stays as it is.\n" +
			"A rate is what each node takes from the user in a second, and 0 lifts it.",
		Example: "  shapeshift quota set settlement --class batch --write-mib 20",
		Args:    oneArgument,
	}
	flags := command.Flags()
	class := flags.String("class", "", "batch, which yields to other requests, or normal")
	operations := flags.Int("operations", 0, "gets, puts and deletes a second, alone or in transactions")
	writeMiB := flags.Int("write-mib", 0, "MiB of keys and values put in a second")
	show := withOutput(command, admin.PrintQuotas)
	return withClient(command, func(ctx context.Context, client admin.Client, args []string) error {
		request := admin.QuotaRequest{User: args[0]}
		if flags.Changed("class") {
			request.Class = class
		}
		if flags.Changed("operations") {
			request.Operations = operations
		}
		if flags.Changed("write-mib") {
			request.WriteMiB = writeMiB
		}
		var quotas []admin.Quota
		if err := client.Exchange(ctx, "/api/quotas/set", request, &quotas); err != nil {
			return err
		}
		return show(quotas)
	})
}
