package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func initCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster, once, from nodes that were all started with --join",
		Long: "Found a cluster, once, from nodes that were all started with --join. Run it on any one of\n" +
			"them. It refuses unless every --join address, and a node in each of the --sites, answers\n" +
			"that it has no cluster. It waits a while for nodes that are still starting.\n\n" +
			"It also refuses if any of those nodes has been in a cluster, as its --state-dir shows: its volume\n" +
			"may only be unmounted. --replace gives that cluster up.\n" +
			"Never give --force where there has been a cluster: it founds a second one, without the data.",
		Example: "  shapeshift init --admin genoa-1.example.com:2381 --sites genoa,rotterdam,newark",
		Args:    cobra.NoArgs,
	}
	var request admin.InitRequest
	flags := command.Flags()
	sites := flags.StringSlice("sites", nil, "all the cluster's sites (required)")
	// This founds a cluster on machines that have been in another; there is no gain to measure. It is off because that
	// one's disks may only be unmounted. Give it after emptying them on purpose. See
	// journal/bug-init-founds-a-second-cluster.md.
	flags.StringSliceVar(&request.Replace, "replace", nil, "the ID of a cluster that these nodes were in, whose data is given up")
	// This founds a cluster without waiting for silent nodes; the time saved was not measured. It is off because those
	// may have the data, and it would then found a second cluster. Turn it on only for a new cluster with a site that is
	// late. See journal/bug-init-founds-a-second-cluster.md.
	flags.BoolVar(&request.Force, "force", false, "even if some --join addresses or sites do not answer; only for a new cluster")
	wait := flags.Duration("wait", 30*time.Second, "how long to wait for nodes to answer")
	show := withOutput(command, admin.PrintFounded)
	return withClient(command, func(ctx context.Context, client admin.Client, _ []string) error {
		if len(*sites) == 0 {
			return admin.ErrNoSites
		}
		for _, site := range *sites {
			request.Sites = append(request.Sites, plan.Site(site))
		}
		began, told := time.Now(), ""
		for {
			var founded admin.Founded
			err := client.Exchange(ctx, "/api/init", request, &founded)
			switch passing := errors.As(err, new(admin.Unavailable)) || errors.Is(err, syscall.ECONNREFUSED); {
			case err == nil:
				return show(founded)
			case !passing || time.Since(began) >= *wait:
				return err
			case time.Since(began) > 2*time.Second && err.Error() != told:
				told = err.Error()
				fmt.Fprintln(command.ErrOrStderr(), "waiting:", told)
			}
			time.Sleep(rand.N(400 * time.Millisecond)) // at random, so that of two at once, one gets ahead
		}
	})
}

func siteCommand() *cobra.Command {
	add := &cobra.Command{
		Use: "add SITE", Short: "Let nodes join a new site, which will hold replicas and vote", Args: oneArgument,
	}
	command := parentCommand("site", "Add a site to the cluster")
	command.AddCommand(changeCommand(add, "/api/sites/add", func(args []string) any {
		return admin.SiteRequest{Site: plan.Site(args[0])}
	}))
	return command
}
