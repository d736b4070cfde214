package operating_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// counter returns the sum of a counter's series on a node.
func counter(t *testing.T, p *process, name string) (sum int) {
	t.Helper()
	series := regexp.MustCompile(`(?m)^shapeshift_`+name+`_total(?:\{.*\})? (\S+)$`).
		FindAllStringSubmatch(fetch(t, p.admin, "/metrics"), -1)
	if len(series) == 0 {
		t.Fatalf("there is no counter of %s", name)
	}
	for _, found := range series {
		value, err := strconv.ParseFloat(found[1], 64)
		must(t, err)
		sum += int(value)
	}
	return sum
}

// expectReported checks that cause makes one of some nodes both count an event and log it.
func expectReported(t *testing.T, nodes []*process, name, message string, cause func()) {
	t.Helper()
	counted, logged := make([]int, len(nodes)), make([]int, len(nodes))
	for i, p := range nodes {
		counted[i], logged[i] = counter(t, p, name), strings.Count(p.log(), message)
	}
	cause()
	eventually(t, func() error {
		for i, p := range nodes {
			if counter(t, p, name) > counted[i] && strings.Count(p.log(), message) > logged[i] {
				return nil
			}
		}
		return fmt.Errorf("no node has both counted %s and logged %q", name, message)
	})
}

func TestChangesAndFailuresAreLoggedAndCounted(t *testing.T) {
	t.Parallel()
	a, b, c := threeByHand(t, t.TempDir())
	all := []*process{a, b, c}
	pin := func(protocol string) {
		mustCLI(t, "pin", "--admin", a.admin, "--prefix", "", "--protocol", protocol, "--leader", "a")
	}
	pin("quorum")
	expectReported(t, all, "switches", "finished a switch", func() { pin("rowaa") })
	expectReported(t, all, "splits", "split a group", func() { mustCLI(t, "split", "--admin", a.admin, "m") })
	expectReported(t, all, "merges", "merged a group", func() { mustCLI(t, "merge", "--admin", a.admin, "m") })
	settled(t, a.admin, "a", "b", "c")

	// The node that stops is both the leader and a reader, so no write succeeds until it has lost both roles.
	survivors := []*process{b, c}
	expectReported(t, survivors, "evictions", "evicted a reader", func() {
		expectReported(t, survivors, "elections_won", "won an election", func() {
			a.end(syscall.SIGKILL)
			dial(t, b.client, nil).put("key", "value")
		})
	})
}

func TestEveryRefusalIsCountedAndFewAreLogged(t *testing.T) {
	// A connection that sends too much is only made to wait. It takes many to exhaust the memory for requests.
	const connections, perConnection, wanted, message = 96, 4, 200, "refused work because of overload"
	p := start(t, t.TempDir()).serving()
	value := strings.Repeat("v", 1<<20)
	var clients []client
	for range connections {
		clients = append(clients, dial(t, p.client, nil))
	}
	var refused atomic.Int64
	expectReported(t, []*process{p}, "overload_refusals", message, func() {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var flood sync.WaitGroup
		for _, c := range slices.Repeat(clients, perConnection) {
			flood.Go(func() {
				for ctx.Err() == nil {
					if _, err := c.Put(ctx, "key", value); errors.Is(err, rpctypes.ErrTooManyRequests) && refused.Add(1) >= wanted {
						cancel()
					}
				}
			})
		}
		flood.Wait()
	})
	eventually(t, func() error {
		if counted := counter(t, p, "overload_refusals"); counted < int(refused.Load()) {
			return fmt.Errorf("the client has had %d refusals, and the node has counted %d", refused.Load(), counted)
		}
		return nil
	})
	if lines := strings.Count(p.log(), message); refused.Load() < wanted || lines > wanted/4 {
		t.Errorf("%d refusals have left %d lines in the log", refused.Load(), lines)
	}
}
