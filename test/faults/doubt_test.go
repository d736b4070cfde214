package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/lab/chaos"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// command runs one against a node, checks its exit status, and returns what it printed.
func (s *story) command(through cluster.Node, wantStatus int, args ...string) string {
	s.Helper()
	command := exec.CommandContext(s.Context(), labtest.Binary(s.T), append(args, "--admin", through.Admin)...)
	output, _ := command.CombinedOutput()
	if got := command.ProcessState.ExitCode(); got != wantStatus {
		s.Fatalf("%q exited with %d, and not %d: %s", args, got, wantStatus, output)
	}
	return string(output)
}

// expectInDoubt reads and writes a key through every running node. All must refuse, and none may ever serve it.
func (s *story) expectInDoubt(key string) {
	s.Helper()
	for _, n := range s.running() {
		client := dial(s.T, n)
		for _, op := range []clientv3.Op{clientv3.OpGet(key), clientv3.OpGet("", clientv3.WithPrefix()), clientv3.OpPut(key, "")} {
			must(s.T, s.await(n.Name+" says that "+key+" is in doubt", timeout, func() error {
				_, err := client.Do(s.within(timeout), op)
				if err == nil {
					s.Fatalf("%s serves %s", n.Name, key)
				}
				if status.Code(err) == codes.FailedPrecondition && strings.Contains(err.Error(), "shapeshift doubt") {
					return nil
				}
				return err
			}))
		}
	}
}

// creditsInThreeSites starts a cluster in which the credits do not survive the loss of two sites, and the debits do.
func creditsInThreeSites(t *testing.T) (s *story, lost []string, third string, here cluster.Node) {
	if testing.Short() {
		t.Skip("takes up to a minute")
	}
	s = &story{T: t, lab: labtest.Start(t, cluster.Options{OnCrash: allowRemoved(t)})}
	must(t, s.lab.WaitSettled(t.Context()))
	lost, third, here = []string{"rotterdam", "genoa"}, "singapore", s.node("newark-1")
	s.command(here, 0, "policy", "set", "--prefix", "credit/", "--sites", strings.Join(append(lost, third), ","))
	s.command(here, 0, "pin", "--prefix", "credit/", "--protocol", "quorum", "--leader", lost[0])
	s.command(here, 0, "pin", "--prefix", "debit/", "--protocol", "quorum", "--leader", here.Site)
	must(t, s.await("the credits are in three sites", timeout, func() error {
		groups, err := admin(here).Groups(t.Context())
		if !slices.ContainsFunc(groups, func(g chaos.Group) bool { return g.Start == "credit/" && len(g.Replicas) == 3 && !g.Switching }) {
			return fmt.Errorf("the groups are %+v (%v)", groups, err)
		}
		return nil
	}))
	return s, lost, third, here
}

// An exportedLine is one of `shapeshift doubt export`.
type exportedLine struct {
	Kind, Start string
	Value       []byte
	Partial     bool
}

func (s *story) exportedLines(through cluster.Node) (all []exportedLine) {
	for text := range strings.Lines(s.command(through, 0, "doubt", "export")) {
		var line exportedLine
		must(s.T, json.Unmarshal([]byte(text), &line))
		all = append(all, line)
	}
	return all
}

// exported returns the keys and values of one kind of line in an export.
func (s *story) exported(through cluster.Node, kind string) map[string]string {
	values := make(map[string]string)
	for _, line := range s.exportedLines(through) {
		if line.Kind == kind {
			values[line.Start] = string(line.Value)
		}
	}
	return values
}

// recoverIntoDoubt gives up some sites, which must leave keys in doubt.
func (s *story) recoverIntoDoubt(through cluster.Node, lost []string) {
	must(s.T, s.await("the recovery ends", 2*timeout, func() error {
		done, err := s.recover(through, "--yes", "--lost", strings.Join(lost, ","))
		if err == nil && !done.InDoubt {
			s.Errorf("the exit status does not say that keys are in doubt: %+v", done)
		}
		return err
	}))
}

// The credits are in three of five sites. One of those is cut off while a transfer commits, and the other two are then lost.
// The debits keep their majority.
func TestRecoverServesNoTransactionInPart(t *testing.T) {
	t.Parallel()
	s, lost, behind, here := creditsInThreeSites(t)
	stored := map[string]string{"credit/1": "0"}
	for i := range 6 { // more than one page of an export
		stored[fmt.Sprint("credit/large/", i)] = strings.Repeat(fmt.Sprint(i), 1<<20)
	}
	for key, value := range stored {
		s.put(here, key, value)
	}
	s.command(here, 0, "check", "--prefix", "credit/") // so every replica has those

	client := dial(t, here)
	transfer := func(ctx context.Context, account string) error {
		_, err := client.Txn(ctx).Then(clientv3.OpPut("debit/"+account, "-5"), clientv3.OpPut("credit/"+account, "5")).Commit()
		return err
	}
	must(t, s.lab.Cut(behind))
	must(t, s.await("the transfer commits", timeout, func() error { return transfer(t.Context(), "1") }))
	must(t, on(s.lab.Kill, lost...)())
	s.lab.Sever()
	s.lab.Heal()

	s.recoverIntoDoubt(here, lost)
	s.expectValue("debit/1", "-5")
	s.expectInDoubt("credit/1")
	must(t, s.lab.Kill(behind))
	must(t, s.lab.Start(behind))
	s.expectInDoubt("credit/1")

	for _, shown := range []struct {
		args   []string
		status int
		want   string
	}{
		{[]string{"doubt", "list"}, 0, `the keys from "credit/" up to "credit0"`},
		{[]string{"doubt", "list", "--prefix", "debit/"}, 0, "No such key is in doubt"},
		{[]string{"doubt", "accept"}, 1, "prefix"},
		{[]string{"groups"}, 0, "IN DOUBT"},
		{[]string{"backup", filepath.Join(t.TempDir(), "partial")}, 3, `"credit/" up to "credit0": in doubt`},
	} {
		if output := s.command(here, shown.status, shown.args...); !strings.Contains(output, shown.want) {
			t.Errorf("%q does not say %q: %s", shown.args, shown.want, output)
		}
	}
	if exported := s.exported(here, "stored"); !maps.Equal(exported, stored) {
		t.Errorf("the export has other keys or values than were stored: %q", slices.Sorted(maps.Keys(exported)))
	}

	s.command(here, 0, "doubt", "accept", "--key", "credit/1")
	s.expectValue("credit/1", "0")
	s.expectInDoubt("credit/2")
	s.command(here, 0, "doubt", "accept", "--prefix", "")
	s.expectValue("credit/2", "")
	s.command(here, 0, "backup", filepath.Join(t.TempDir(), "whole"))
}

// A transfer starts every few milliseconds while the credits' majority is lost, so some have locked only their debits.
func TestWithheldWritesAreExported(t *testing.T) {
	t.Parallel()
	s, lost, _, here := creditsInThreeSites(t)
	client, sent := dial(t, here), 0
	var transfers errgroup.Group
	ctx, stop := context.WithCancel(t.Context())
	for ; ctx.Err() == nil; sent++ {
		account := fmt.Sprint(sent)
		transfers.Go(func() error {
			_, _ = client.Txn(ctx).Then(clientv3.OpPut("debit/"+account, account), clientv3.OpPut("credit/"+account, account)).Commit()
			return nil
		})
		if time.Sleep(5 * time.Millisecond); sent == 200 {
			transfers.Go(func() error {
				defer time.AfterFunc(200*time.Millisecond, stop)
				return on(s.lab.Kill, lost...)()
			})
		}
	}
	stop()
	must(t, transfers.Wait())
	s.recoverIntoDoubt(here, lost)

	withheld := s.exported(here, "withheld-put")
	if t.Logf("%d of %d transfers are withheld", len(withheld), sent); len(withheld) == 0 {
		t.Error("no write is withheld")
	}
	var reads sync.WaitGroup
	for i := range sent {
		reads.Go(func() {
			_, err := client.Get(t.Context(), fmt.Sprint("debit/", i))
			value, exported := withheld[fmt.Sprint("debit/", i)]
			if exported != (status.Code(err) == codes.FailedPrecondition) || exported && value != fmt.Sprint(i) {
				t.Errorf("the export has %q for debit %d, and a read gets %v", value, i, err)
			}
		})
	}
	reads.Wait()
	s.command(here, 0, "doubt", "accept", "--prefix", "")
	debits, err := client.Get(t.Context(), "debit/", clientv3.WithPrefix())
	must(t, err)
	for _, record := range debits.Kvs {
		if _, exported := withheld[string(record.Key)]; exported {
			t.Errorf("the withheld write of %s has been applied", record.Key)
		}
	}
	s.command(here, 0, "check", "--prefix", "debit/")
}
