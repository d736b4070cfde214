package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/internal/ports"
	"github.com/shapeshift-kv/shapeshift/lab/internal/process"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
	"github.com/shapeshift-kv/shapeshift/lab/wan"
)

const startTimeout = 2 * time.Minute

// etcdLab is a running etcd cluster.
type etcdLab struct {
	topology *topology.Topology
	ports    ports.Pool
	network  *wan.Network
	file     cluster.File
	members  []*process.Process
	exits    chan error // room for one from each member
}

// start starts a fresh cluster, and returns once the given site leads it.
func start(ctx context.Context, dir string, topo *topology.Topology, leader string) (*etcdLab, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty; delete it, or use another --dir", dir)
	}
	network, err := wan.Start(topo)
	if err != nil {
		return nil, err
	}
	l := &etcdLab{topology: topo, network: network, exits: make(chan error, len(topo.Sites))}
	if err = l.seat(dir); err == nil {
		err = l.launch()
	}
	if err == nil {
		err = l.awaitLeader(ctx, leader)
	}
	if err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func (l *etcdLab) seat(dir string) error {
	for _, site := range l.topology.Sites {
		client, clientErr := l.ports.Take()
		peer, peerErr := l.ports.Take()
		if err := errors.Join(clientErr, peerErr); err != nil {
			return err
		}
		name := site + "-1"
		node := cluster.Node{
			Name: name, Site: site, Client: client, Peer: peer,
			Data: filepath.Join(dir, name), Log: filepath.Join(dir, name+".log"),
		}
		l.network.Attach(site, peer, alias(node))
		l.file.Nodes = append(l.file.Nodes, node)
	}
	return nil
}

// alias is the address by which members know each other. etcd obeys HTTPS_PROXY, but Go never
// proxies a loopback address, and sends CONNECT only for TLS. So peers use TLS, and a name that
// resolves nowhere: they cannot meet except through the network.
func alias(node cluster.Node) string {
	return strings.ToLower(node.Name) + ".invalid" + strings.TrimPrefix(node.Peer, "127.0.0.1")
}

func (l *etcdLab) launch() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	for i, node := range l.file.Nodes {
		env := []string{"HTTPS_PROXY=http://" + l.network.Proxy(node.Site), "NO_PROXY=", "no_proxy="}
		member, err := process.Start(self, l.args(node), env, node.Log)
		if err != nil {
			return err
		}
		l.members = append(l.members, member)
		l.file.Nodes[i].PID = member.PID()
		go func() {
			status := member.Status()
			l.exits <- fmt.Errorf("%s ended (%s):\n%s", node.Name, status, process.LastWords(node.Log, 20))
		}()
	}
	return nil
}

func (l *etcdLab) args(node cluster.Node) []string {
	var everyone []string
	longest := 100 * time.Millisecond
	for _, other := range l.file.Nodes {
		everyone = append(everyone, other.Name+"=https://"+alias(other))
		for _, site := range l.topology.Sites {
			longest = max(longest, l.topology.RTT(other.Site, site))
		}
	}
	return []string{
		memberVerb, "--name", node.Name, "--data-dir", node.Data, "--log-level", "warn",
		"--listen-client-urls", "http://" + node.Client, "--advertise-client-urls", "http://" + node.Client,
		"--listen-peer-urls", "https://" + node.Peer, "--initial-advertise-peer-urls", "https://" + alias(node),
		"--initial-cluster", strings.Join(everyone, ","), "--peer-auto-tls",
		// etcd's advice: a heartbeat of about a round trip, and an election timeout of ten.
		"--heartbeat-interval", fmt.Sprint(longest.Milliseconds()),
		"--election-timeout", fmt.Sprint(10 * longest.Milliseconds()),
		"--quota-backend-bytes", fmt.Sprint(int64(32) << 30),
		"--auto-compaction-retention", "5m",
		// Over these distances nearly every request would be logged as slow, at etcd's expense.
		"--warning-apply-duration", "10s", "--warning-unary-request-duration", "10s",
	}
}

// close kills the members. Nothing resumes their data, and a graceful stop would only spend time
// passing the lead among the dying.
func (l *etcdLab) close() {
	for _, member := range l.members {
		member.Kill()
	}
	l.network.Close()
	l.ports.Release()
}
