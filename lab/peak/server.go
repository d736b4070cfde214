//go:build linux

package main

import (
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
	"github.com/shapeshift-kv/shapeshift/lab/internal/ports"
	"github.com/shapeshift-kv/shapeshift/lab/internal/process"
)

// A server is a lone node, or a lone member of etcd.
type server struct {
	*process.Process
	dir, log, address string
	tls               *tls.Config // for its clients; nil without TLS
	ports             ports.Pool
}

func startServer(binary string, cores []string) (s *server, err error) {
	s = new(server)
	if s.dir, err = os.MkdirTemp("", "peak"); err != nil {
		return nil, err
	}
	s.log = filepath.Join(s.dir, "log")
	args, err := s.args(filepath.Base(binary) == "etcdlab")
	if err == nil && *secure {
		err = s.certify()
	}
	if err == nil {
		s.Process, err = process.Start("taskset", append([]string{"-c", strings.Join(cores, ","), binary}, args...), nil, s.log)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *server) args(etcd bool) ([]string, error) {
	client, clientErr := s.ports.Take()
	peer, peerErr := s.ports.Take()
	admin, adminErr := s.ports.Take()
	s.address = client
	data, files := filepath.Join(s.dir, "data"), certs.In(s.dir, string(certs.Node))
	args := []string{
		"node", "--name", string(certs.Node), "--data", data, "--state-dir", filepath.Join(s.dir, "state"),
		"--listen-client", client, "--listen-admin", admin,
	}
	withTLS, url := []string{"--certs", s.dir}, "http://"+client
	if *secure {
		url = "https://" + client
	}
	if etcd {
		args = []string{
			"etcd", "--data-dir", data, "--log-level", "error", "--quota-backend-bytes", "8000000000",
			"--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", "http://" + peer,
			"--initial-advertise-peer-urls", "http://" + peer, "--initial-cluster", "default=http://" + peer,
			// Otherwise, under TLS, etcd serves gRPC through net/http, which is slower.
			"--listen-client-http-urls", "http://" + admin,
		}
		withTLS = []string{"--cert-file", files.Cert, "--key-file", files.Key, "--trusted-ca-file", files.CA, "--client-cert-auth"}
	}
	if *secure {
		args = append(args, withTLS...)
	}
	return args, errors.Join(clientErr, peerErr, adminErr)
}

func (s *server) certify() error {
	authority, _, err := certs.OpenAuthority(s.dir)
	if err != nil {
		return err
	}
	for _, role := range []certs.Role{certs.Node, certs.Client} {
		if _, err := authority.Issue(certs.Request{Role: role, Name: string(role)}); err != nil {
			return err
		}
	}
	credentials, err := certs.Load(certs.In(s.dir, string(certs.Client)), certs.Client)
	if err != nil {
		return err
	}
	s.tls = credentials.Dialer()
	s.tls.NextProtos = []string{"h2"}
	return nil
}

// cpu returns the processor time that the server has used.
func (s *server) cpu() (time.Duration, error) {
	var used unix.Timespec
	err := unix.ClockGettime(int32(^s.PID()<<3|2), &used) // the clock that clock_getcpuclockid(3) gives
	return time.Duration(used.Nano()), err
}

func (s *server) close() {
	if s.Process != nil {
		s.Kill()
	}
	s.ports.Release()
	_ = os.RemoveAll(s.dir)
}
