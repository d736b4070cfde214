package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// table prints aligned columns, with a dash for what is empty.
type table struct{ *tabwriter.Writer }

func newTable(w io.Writer, headings ...any) table {
	t := table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	t.row(headings...)
	return t
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = cmp.Or(fmt.Sprint(cell), "-")
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

func commas[T ~string](items []T) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = string(item)
	}
	return strings.Join(texts, ",")
}

func millis(ms float64) string {
	if ms == 0 {
		return ""
	}
	return fmt.Sprintf("%.1f ms", ms)
}

func size(bytes int64) string {
	amount, unit := float64(bytes)/1024, "KiB"
	for _, larger := range []string{"MiB", "GiB"} {
		if amount >= 1024 {
			amount, unit = amount/1024, larger
		}
	}
	return fmt.Sprintf("%.1f %s", amount, unit)
}

// PrintGroups prints a table for people.
func PrintGroups(w io.Writer, groups []Group) error {
	t := newTable(w, "GROUP", "START", "END", "PROTOCOL", "LEADER", "VOTERS", "READERS", "SWITCHES", "SIZE")
	for _, g := range groups {
		some := func(sites []plan.Site) string {
			if len(sites) > 1 && slices.Equal(sites, g.Copies) {
				return fmt.Sprintf("all %d", len(sites))
			}
			return commas(sites)
		}
		protocol := g.Protocol
		if g.Switching {
			protocol += " (switching)"
		}
		t.row(g.ID, g.Start, g.End, protocol, g.LeaderNode,
			some(g.Voters), some(g.Readers), g.Switches, size(g.Bytes))
	}
	if err := t.Flush(); err != nil {
		return err
	}
	printWaiting(w, groups)
	return nil
}

// printWaiting writes a line for each thing that some groups are waiting for.
func printWaiting(w io.Writer, groups []Group) {
	var messages []string
	ids := map[string][]string{}
	for _, g := range groups {
		if g.Waiting == nil {
			continue
		}
		if ids[g.Waiting.Message] == nil {
			messages = append(messages, g.Waiting.Message)
		}
		ids[g.Waiting.Message] = append(ids[g.Waiting.Message], fmt.Sprint(g.ID))
	}
	for _, message := range messages {
		fmt.Fprintf(w, "\ngroup %s: %s\n", commas(ids[message]), message)
	}
}

// PrintNodes prints a table for people.
func PrintNodes(w io.Writer, nodes []Node) error {
	count := func(n *int) string {
		if n == nil {
			return "?"
		}
		return strconv.Itoa(*n)
	}
	t := newTable(w, "NAME", "SITE", "ID", "STANDING", "HEALTH", "ROUND TRIP",
		"COPIES", "LEADERS", "CLIENT", "PEER")
	for _, n := range nodes {
		t.row(n.Name, n.Site, n.ID, n.Standing, n.Health, millis(n.RTT), count(n.Copies), count(n.Leaders),
			n.Client, n.Peer)
	}
	return t.Flush()
}

// PrintPolicies prints a table for people.
func PrintPolicies(w io.Writer, policies []Policy) error {
	if len(policies) == 0 {
		_, err := fmt.Fprintln(w, "No policies: any protocol, and a copy in every site.")
		return err
	}
	t := newTable(w, "PREFIX", "SURVIVE", "PROTOCOLS", "SITES", "PIN", "PINNED LEADER")
	for _, p := range policies {
		t.row(cmp.Or(p.Prefix, "(all keys)"), p.Survive, commas(p.Protocols), commas(p.Sites), p.Pin, p.PinLeader)
	}
	return t.Flush()
}

// PrintStatus prints a summary and a table for people.
func PrintStatus(w io.Writer, s Status) error {
	state := "is serving"
	if !s.Serving {
		state = "is not serving: " + s.Problem
	}
	fmt.Fprintf(w, "%s (ID %d, site %s, cluster %s) %s\n", s.Name, s.ID, s.Site, s.Cluster, state)
	fmt.Fprintf(w, "copies %d, leaders %d, requests in flight %d, revision %d\n",
		s.Copies, s.Leaders, s.Requests, s.Revision)
	for _, waiting := range s.Waiting {
		fmt.Fprintf(w, "replicas waiting %d: %s\n", waiting.Replicas, waiting.Message)
	}
	fmt.Fprintln(w)
	t := newTable(w, "SITE", "NODES", "DOWN", "ROUND TRIP")
	for _, site := range s.Sites {
		t.row(site.Name, site.Nodes, site.Down, millis(site.RTT))
	}
	return t.Flush()
}
