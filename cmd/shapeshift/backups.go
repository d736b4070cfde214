package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
)

const destinationHelp = "A DESTINATION is a directory\n" +
	"that this machine and every node share, or s3://BUCKET/PATH. For that give --s3-endpoint,\n" +
	"and set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."

// withS3 adds the flag for an S3 store, and returns a parser of destinations. No flag takes a credential, since other
// users can see a command's arguments.
func withS3(command *cobra.Command) func(string) (bucket.Location, error) {
	endpoint := command.Flags().String("s3-endpoint", "", "the `URL` of the S3-compatible store (AWS_ENDPOINT_URL)")
	return func(text string) (bucket.Location, error) {
		return bucket.Parse(text, bucket.S3{
			Endpoint: cmp.Or(*endpoint, os.Getenv("AWS_ENDPOINT_URL")), Region: os.Getenv("AWS_REGION"),
			AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
		})
	}
}

// fileOr accepts one FILE, or else the flag that names a destination, and those that need it.
func fileOr(destination string, needing ...string) cobra.PositionalArgs {
	return func(command *cobra.Command, args []string) error {
		switch given := command.Flags().Changed(destination); {
		case given && len(args) > 0:
			return fmt.Errorf("give a FILE or --%s, and not both", destination)
		case given:
			return nil
		case len(args) == 1 && (strings.Contains(args[0], "://") || strings.HasSuffix(args[0], "/") || isDirectory(args[0])):
			return fmt.Errorf("that is not a plain file; give a directory or an S3 store with --%s", destination)
		}
		for _, name := range needing {
			if command.Flags().Changed(name) {
				return fmt.Errorf("--%s needs --%s DESTINATION in place of a FILE", name, destination)
			}
		}
		return oneArgument(command, args)
	}
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

func backupsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backups DESTINATION",
		Short: "List a destination's backups, and the moments that they cover",
		Long:  "List a destination's backups, and the moments that they cover. " + destinationHelp,
		Args:  oneArgument,
	}
	locate, asJSON := withS3(command), command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, args []string) error {
		at, err := locate(args[0])
		if err != nil {
			return err
		}
		all, err := backup.List(command.Context(), at)
		if err != nil {
			return err
		}
		if *asJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(all)
		}
		out := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(out, "ID\tCLUSTER\tKIND\tMB\tCOVERS")
		for _, l := range all {
			kind, covers := "full", fmt.Sprintf("%s (revision %d)", l.Time.Format(time.RFC3339Nano), l.Revision)
			switch {
			case l.Problem != "":
				kind, covers = "UNUSABLE", "nothing: "+l.Problem
			case l.Partial:
				kind = "PARTIAL"
			case l.Parent != "":
				kind, covers = "incremental", fmt.Sprintf("%s (revision %d) to %s", l.FromTime.Format(time.RFC3339Nano), l.From, covers)
			}
			fmt.Fprintf(out, "%s\t%s\t%s\t%.1f\t%s\n", l.ID, l.Cluster, kind, float64(l.Bytes)/1e6, covers)
		}
		return out.Flush()
	}
	return command
}
