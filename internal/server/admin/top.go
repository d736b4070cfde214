package admin

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/hot"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

const topRows = 20

// Top has the keys, users and tags with the most requests, from a sample at every node.
type Top struct {
	Keys   []TopRow `json:"keys,omitzero"`
	Users  []TopRow `json:"users,omitzero"`
	Tags   []TopRow `json:"tags,omitzero"`
	Silent []string `json:"silent,omitempty"` // the nodes that gave no sample
}

// A TopRow is one of those. A transaction counts for the keys of all its branches.
type TopRow struct {
	Name Key `json:"name"` // empty for the requests that have no user, or no tag
	// Extent is "from" if the row is for ranges or long keys that start with the name. It is "confined" if the name is a policy's prefix,
	// and stands for keys that the site of this node, or of the one that was sent the requests, may not hold.
	Extent       string  `json:"extent,omitempty"`
	Requests     float64 `json:"requests_per_s"`
	Writes       float64 `json:"writes_per_s"`
	WrittenBytes float64 `json:"written_bytes_per_s"`
	Mean         float64 `json:"mean_ms"`
}

var extentNames = map[hot.Extent]string{hot.From: "from", hot.Confined: "confined"}

func (s *server) top(ctx context.Context, l *loop.Loop) (Top, error) {
	ctx, cancel := context.WithTimeout(ctx, hot.Window+3*time.Second)
	defer cancel()
	members := registry.Present(l.Membership())
	reports, errs := make([]*hot.Report, len(members)), make([]error, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() { reports[i], errs[i] = s.Sample(ctx, m) })
	}
	asking.Wait()

	var top Top
	var heard []*hot.Report
	for i, m := range members {
		switch {
		case errs[i] == nil:
			heard = append(heard, reports[i])
		case m.ID == l.Self():
			return top, errs[i]
		default:
			top.Silent = append(top.Silent, m.Name)
		}
	}
	sum := hot.Sum(heard, topRows)
	top.Keys, top.Users, top.Tags = describeRows(sum.Keys), describeRows(sum.Users), describeRows(sum.Tags)
	return top, nil
}

func describeRows(rows []hot.Row) []TopRow {
	tenths := func(x float64) float64 { return math.Round(10*x) / 10 }
	described := []TopRow{}
	for _, r := range rows {
		described = append(described, TopRow{
			Name: Quote(r.Name), Extent: extentNames[r.Extent], Requests: tenths(r.Requests), Writes: tenths(r.Writes),
			WrittenBytes: math.Round(r.Bytes), Mean: tenths(1000 * r.Seconds / r.Requests),
		})
	}
	return described
}

// PrintTop prints a table for people of each kind that is not nil.
func PrintTop(w io.Writer, top Top) error {
	gap := ""
	for i, rows := range [][]TopRow{top.Keys, top.Users, top.Tags} {
		if rows == nil {
			continue
		}
		fmt.Fprint(w, gap)
		gap = "\n"
		t := newTable(w, [...]string{"KEY", "USER", "TAG"}[i], "REQUESTS/S", "WRITES/S", "WRITTEN/S", "MEAN")
		for _, r := range rows {
			name := string(r.Name) + map[string]string{"from": "...", "confined": "... (confined)"}[r.Extent]
			t.row(name, fmt.Sprintf("%.1f", r.Requests), fmt.Sprintf("%.1f", r.Writes), size(int64(r.WrittenBytes)), millis(r.Mean))
		}
		if err := t.Flush(); err != nil {
			return err
		}
	}
	if len(top.Silent) > 0 {
		fmt.Fprintln(w, "\nThis leaves out the nodes that gave no sample:", commas(top.Silent))
	}
	return nil
}
