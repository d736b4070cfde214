package clients

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"
)

func TestClientsWhileGroupsSwitch(t *testing.T) {
	// Compiling takes every core, so it is done before there is a cluster to starve.
	ycsb, example := build(t, "ycsb"), build(t, "../../examples/booking")
	// Transactions span the first two prefixes. The third is a part of go-ycsb's table.
	s := startStore(t, "berth/", "ship/", "usertable:user6")
	var clients sync.WaitGroup
	for name, test := range map[string]func(*testing.T){
		"etcdctl": s.testEtcdctl,
		"STM":     s.testSTM,
		"etcd3":   s.testEtcd3,
		"go-ycsb": func(t *testing.T) { s.testYCSB(t, ycsb) },
		"example": func(t *testing.T) { s.testExample(t, example) },
	} {
		clients.Go(func() { t.Run(name, test) })
	}
	clients.Wait()
}

func (s *store) testEtcdctl(t *testing.T) {
	needEtcdctl(t)
	s.throughout(t, len(s.nodes), func(n int) {
		here, there := etcdctl{t, s.node(n).Client, nil}, etcdctl{t, s.node(n + 2).Client, nil}
		here.says("OK", "put", "berth/ctl", fmt.Sprint("open", n))
		there.says(fmt.Sprint("berth/ctl\nopen", n), "get", "berth/ctl")

		txn := fmt.Sprintf("value(\"berth/ctl\") = \"open%d\"\n\n"+
			"put berth/ctl full\nput ship/ctl/1 tea\nput ship/ctl/2 silk\n\nget berth/ctl\n\n", n)
		there.answers(txn, "SUCCESS\n\nOK\n\nOK\n\nOK", "txn")
		here.answers(txn, "FAILURE\n\nberth/ctl\nfull", "txn")
		here.says("silk\ntea", "get", "--prefix", "ship/ctl/", "--order=DESCEND", "--print-value-only")
		there.says("2", "del", "--prefix", "ship/ctl/")
	})
	all := etcdctl{t, strings.Join(s.endpoints(), ","), nil}
	all.lists(len(s.nodes), "is healthy", "endpoint", "health")
	all.lists(len(s.nodes), "127.0.0.1", "endpoint", "status")
	all.lists(len(s.nodes), "started", "member", "list")
}

// testSTM has every site add to two counters at once, so none may see them differ or lose a count.
func (s *store) testSTM(t *testing.T) {
	var clients []*clientv3.Client
	for _, endpoint := range s.endpoints() {
		client, err := clientv3.NewFromURL(endpoint)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		clients = append(clients, client)
	}
	add := func(stm concurrency.STM) error {
		left, right := stm.Get("berth/stm"), stm.Get("ship/stm")
		stm.Put("berth/stm", left+"|")
		stm.Put("ship/stm", right+"|")
		if left != right { // only an attempt that commits has to have read a snapshot
			stm.Put("ship/stm-torn", left+" "+right)
		}
		return nil
	}
	s.throughout(t, 2, func(n int) {
		var adding errgroup.Group
		for _, client := range clients {
			adding.Go(func() error {
				_, err := concurrency.NewSTM(client, add, concurrency.WithAbortContext(t.Context()))
				return err
			})
		}
		if err := adding.Wait(); err != nil {
			t.Fatal(err)
		}
		got, err := clients[n%len(clients)].Get(t.Context(), "ship/stm", clientv3.WithPrefix())
		if want := (n + 1) * len(clients); err != nil || len(got.Kvs) != 1 || len(got.Kvs[0].Value) != want {
			t.Fatalf("got %v, %v; want a count of %d", got, err, want)
		}
	})
}

func etcd3Script(t *testing.T, name string) string {
	_, noNode := exec.LookPath("node")
	if _, err := os.Stat("etcd3/node_modules/etcd3"); err != nil || noNode != nil {
		t.Skip("etcd3 is not tested: install Node.js, and run `npm ci` in test/clients/etcd3")
	}
	script := "etcd3/" + name
	if _, err := os.Stat(script); err != nil { // so that `go test` notices when it changes
		t.Fatal(err)
	}
	return script
}

func (s *store) testEtcd3(t *testing.T) {
	script := etcd3Script(t, "round.js")
	s.throughout(t, 2, func(n int) { run(t, "node", script, s.node(n).Client, s.node(n+2).Client) })
}

var ycsbTotal = regexp.MustCompile(`(?m)^TOTAL .*Count: (\d+)`)

func (s *store) testYCSB(t *testing.T, binary string) {
	const operations, threads = 400, 20
	play := func(name, endpoint, mix string) {
		settings := fmt.Sprintf("etcd.endpoints=%s etcd.dial_timeout=30s threadcount=%d dataintegrity=true "+
			"silence=false operationcount=%d %s", endpoint, threads, operations, mix)
		output := run(t, binary, strings.Fields(settings)...)
		done := 0
		for _, total := range ycsbTotal.FindAllStringSubmatch(output, -1) {
			fmt.Sscan(total[1], &done)
		}
		if strings.Contains(output, "_ERROR") || done < operations {
			t.Fatalf("%s:\n%s", name, output)
		}
	}
	// The core workloads, with keys drawn as YCSB defines them: by Zipf's law.
	workloads := []struct{ name, mix string }{
		{"A", "readproportion=0.5 updateproportion=0.5"},
		{"B", "readproportion=0.95 updateproportion=0.05"},
		{"C", "readproportion=1 updateproportion=0"},
		{"F", "readproportion=0.5 updateproportion=0 readmodifywriteproportion=0.5"},
	}
	// go-ycsb's Zipfian keys run one past its recordcount, so more than that are loaded.
	play("load", s.node(0).Client, fmt.Sprint("dotransactions=false recordcount=", operations+threads))
	s.throughout(t, len(workloads), func(n int) {
		w := workloads[n%len(workloads)]
		play(w.name, s.node(n).Client, fmt.Sprint("requestdistribution=zipfian recordcount=", operations, " ", w.mix))
	})
}

func (s *store) testExample(t *testing.T, binary string) {
	for i, step := range []struct{ shipment, containers, want string }{
		{"1", "40", "booked 1"},
		{"1", "40", "1 is already booked"},
		{"2", "40", "booked 2"},
		{"3", "21", "the sailing has no room for 21 containers"},
		{"3", "20", "booked 3"},
		{"4", "1", "the sailing has no room for 1 containers"},
	} {
		got, _ := try(t, "", binary, "--endpoint", s.node(i).Client, "--shipment", step.shipment, "--containers", step.containers)
		if strings.TrimSpace(got) != step.want {
			t.Fatalf("got %q, want %q", got, step.want)
		}
	}
}
