//go:build linux

// Package lone runs a lone node, or a lone member of etcd, with its default settings and on cores of its own. It needs taskset.
package lone

import (
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
	"github.com/shapeshift-kv/shapeshift/lab/internal/ports"
	"github.com/shapeshift-kv/shapeshift/lab/internal/process"
)

// Reserve returns the first n of this program's cores, for servers, and moves the program to the rest.
func Reserve(n int) ([]string, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores []string
	for i := 0; len(cores) < allowed.Count(); i++ {
		if allowed.IsSet(i) {
			cores = append(cores, strconv.Itoa(i))
		}
	}
	if n < 1 || n >= len(cores) {
		return nil, fmt.Errorf("the server and the client each need some of the %d cores", len(cores))
	}
	if err := exec.Command("taskset", "-acp", strings.Join(cores[n:], ","), strconv.Itoa(os.Getpid())).Run(); err != nil {
		return nil, fmt.Errorf("taskset: %w", err)
	}
	runtime.GOMAXPROCS(len(cores) - n)
	// The client's live heap is small, so it would spend its time collecting, and be what is measured.
	debug.SetGCPercent(1000)
	return cores[:n], nil
}

// A Server is a build of shapeshift or of etcdlab, with its directory and ports.
type Server struct {
	*process.Process
	Binary              string
	Dir                 string      // holds the certificates, the log and Data
	Data                string      // the server's data directory
	Client, Peer, Admin string      // addresses
	Gateway             string      // the address of the JSON API
	TLS                 *tls.Config // for its clients; nil without TLS

	cores []string
	ports ports.Pool
}

// New prepares a server. If secure, it uses TLS and demands clients' certificates.
func New(binary string, cores []string, secure bool) (s *Server, err error) {
	s = &Server{Binary: binary, cores: cores}
	if s.Dir, err = os.MkdirTemp("", "lone"); err != nil {
		return nil, err
	}
	s.Data = filepath.Join(s.Dir, "data")
	for _, address := range []*string{&s.Client, &s.Peer, &s.Admin} {
		if err == nil {
			*address, err = s.ports.Take()
		}
	}
	s.Gateway = s.Client
	if s.IsEtcd() {
		s.Gateway = s.Admin
	}
	if err == nil && secure {
		err = s.certify()
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// IsEtcd reports whether the server is etcd.
func (s *Server) IsEtcd() bool { return filepath.Base(s.Binary) == "etcdlab" }

// URL returns an address of the server with its scheme.
func (s *Server) URL(address string) string {
	if s.TLS != nil {
		return "https://" + address
	}
	return "http://" + address
}

// Start starts the server, and does not wait for it to serve.
func (s *Server) Start() (err error) {
	args := append([]string{"-c", strings.Join(s.cores, ","), s.Binary}, s.args()...)
	s.Process, err = process.Start("taskset", args, nil, filepath.Join(s.Dir, "log"))
	return err
}

// LastWords returns the end of the server's log.
func (s *Server) LastWords() string { return process.Tail(filepath.Join(s.Dir, "log"), 10) }

func (s *Server) args() []string {
	args := []string{
		"node", "--name", string(certs.Node), "--data", s.Data, "--state-dir", filepath.Join(s.Dir, "state"),
		"--listen-client", s.Client, "--listen-admin", s.Admin,
	}
	withTLS := []string{"--certs", s.Dir}
	if s.IsEtcd() {
		client, peer, files := s.URL(s.Client), "http://"+s.Peer, certs.In(s.Dir, string(certs.Node))
		args = []string{
			"etcd", "--data-dir", s.Data, "--log-level", "error", "--quota-backend-bytes", "8000000000",
			"--listen-client-urls", client, "--advertise-client-urls", client, "--listen-peer-urls", peer,
			"--initial-advertise-peer-urls", peer, "--initial-cluster", "default=" + peer,
			// Otherwise, under TLS, etcd serves gRPC through net/http, which is slower.
			"--listen-client-http-urls", s.URL(s.Gateway),
		}
		withTLS = []string{"--cert-file", files.Cert, "--key-file", files.Key, "--trusted-ca-file", files.CA, "--client-cert-auth"}
	}
	if s.TLS != nil {
		args = append(args, withTLS...)
	}
	return args
}

func (s *Server) certify() error {
	authority, _, err := certs.OpenAuthority(s.Dir)
	if err != nil {
		return err
	}
	for _, role := range []certs.Role{certs.Node, certs.Client, certs.Admin} {
		if _, err := authority.Issue(certs.Request{Role: role, Name: string(role)}); err != nil {
			return err
		}
	}
	credentials, err := certs.Load(certs.In(s.Dir, string(certs.Client)), certs.Client)
	if err != nil {
		return err
	}
	s.TLS = credentials.Dialer()
	s.TLS.NextProtos = []string{"h2"}
	return nil
}

// CPU returns the processor time that the server has used.
func (s *Server) CPU() (time.Duration, error) {
	var used unix.Timespec
	err := unix.ClockGettime(int32(^s.PID()<<3|2), &used) // the clock that clock_getcpuclockid(3) gives
	return time.Duration(used.Nano()), err
}

// Close kills the server, and removes its files.
func (s *Server) Close() {
	if s.Process != nil {
		s.Kill()
	}
	s.ports.Release()
	_ = os.RemoveAll(s.Dir)
}
