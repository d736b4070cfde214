package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
)

func certsCommand() *cobra.Command {
	const day = 24 * time.Hour
	var (
		dir                                     string
		nodes, admins, clients, monitors, hosts []string
		days                                    uint16
	)
	command := &cobra.Command{
		Use:   "certs",
		Short: "Make certificates for nodes, admins, clients and monitors",
		Long: "Make certificates for nodes, admins, clients and monitors. The first run also\n" +
			"makes the authority that signs them, and later runs on the same directory add more.\n" +
			"Give each holder ca.crt and its own two files. Keep ca.key elsewhere:\n" +
			"whoever has it can make any certificate.",
		Example: "  shapeshift certs --dir certs --node genoa-1 --hosts genoa-1.example.com,10.0.1.1\n" +
			"  shapeshift certs --dir certs --admin alice --client booking,billing",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if days == 0 {
				return errors.New("--days must be at least 1")
			}
			if len(hosts) > 0 && len(nodes) == 0 {
				return errors.New("--hosts applies only to nodes: add --node NAME")
			}
			var requests []certs.Request
			add := func(role certs.Role, names []string) {
				for _, name := range names {
					lifetime := time.Duration(days) * day
					requests = append(requests, certs.Request{Role: role, Name: name, Hosts: hosts, Lifetime: lifetime})
				}
			}
			add(certs.Node, nodes)
			add(certs.Admin, admins)
			add(certs.Client, clients)
			add(certs.Monitor, monitors)
			return issueCertificates(command.OutOrStdout(), dir, requests)
		},
	}
	flags := command.Flags()
	flags.StringVar(&dir, "dir", "certs", "the directory of the authority and its certificates")
	flags.StringSliceVar(&nodes, "node", nil, "names of nodes, which may join, administer and use the store")
	flags.StringSliceVar(&admins, "admin", nil, "names of admins, who may administer and use the store")
	flags.StringSliceVar(&clients, "client", nil, "names of clients, which may only use the store")
	flags.StringSliceVar(&monitors, "monitor", nil, "names of monitors, which may only read health and metrics")
	flags.StringSliceVar(&hosts, "hosts", nil, "DNS names and IP addresses of these nodes, besides loopback")
	flags.Uint16Var(&days, "days", uint16(certs.DefaultLifetime/day), "how long the certificates are valid")
	return command
}

// issueCertificates checks every request before it writes anything.
func issueCertificates(out io.Writer, dir string, requests []certs.Request) error {
	if len(requests) == 0 {
		return errors.New("name the holders with --node, --admin, --client or --monitor")
	}
	named := make(map[string]bool)
	for _, request := range requests {
		if err := request.Check(dir); err != nil {
			return err
		}
		if named[request.Name] {
			return fmt.Errorf("%s is named twice: give each certificate a name of its own", request.Name)
		}
		named[request.Name] = true
	}
	authority, created, err := certs.OpenAuthority(dir)
	if err != nil {
		return err
	}
	if created {
		fmt.Fprintf(out, "%-9s  %s\n", "authority", certs.In(dir, "").CA)
	}
	for _, request := range requests {
		files, err := authority.Issue(request)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "%-9s  %s  %s\n", request.Role, files.Cert, files.Key)
	}
	return nil
}
