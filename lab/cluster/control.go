package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

const socketName = "lab.sock"

// Command is a request from another process to a running lab.
type Command struct {
	// Verb is kill, reboot, stop, start, pause, resume, wipe, save-disk, rollback, unmount, mount, wait, add, cut,
	// cut-out, cut-in, cut-link, cut-way or heal. A cut-out loses only what the sites send, and a cut-in only what
	// they receive. A cut-link parts two sites, and a cut-way loses only what the first sends to the second.
	Verb string `json:"verb"`
	// Target is a node or a site. For cuts it is a list of sites, separated by commas.
	Target string `json:"target,omitempty"`
}

// Send has the lab that runs in dir carry out a command, and returns anything that it has to say.
func Send(ctx context.Context, dir string, command Command) (string, error) {
	var conn net.Conn
	err := withSocketPath(dir, func(path string) (err error) {
		conn, err = net.Dial("unix", path)
		return err
	})
	if errors.Is(err, os.ErrPermission) {
		return "", fmt.Errorf("the lab in %s belongs to another user; run this as that user", dir)
	}
	if err != nil {
		return "", fmt.Errorf("no lab is running in %s; start one with `shapeshift lab up`", dir)
	}
	defer conn.Close()

	body, err := json.Marshal(command)
	if err != nil {
		return "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://lab/", bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	dial := func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	response, err := (&http.Transport{DialContext: dial, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return "", fmt.Errorf("the lab in %s did not answer: %w", dir, err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", errors.New(strings.TrimSpace(string(answer)))
	}
	return string(answer), err
}

// withSocketPath calls use with a path to dir's socket that fits a socket address. That holds only
// about 100 bytes, so a long directory is reached through a short-lived link.
func withSocketPath(dir string, use func(path string) error) error {
	const longest = 100
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	if path := filepath.Join(dir, socketName); len(path) <= longest {
		return use(path)
	}
	short, err := os.MkdirTemp("/tmp", "lab")
	if err != nil {
		return err
	}
	defer os.RemoveAll(short)
	link := filepath.Join(short, "dir")
	if err := os.Symlink(dir, link); err != nil {
		return err
	}
	return use(filepath.Join(link, socketName))
}

// controlServer takes commands from the lab's socket.
type controlServer struct {
	lab    *Lab
	server http.Server
}

func serveControl(l *Lab) (*controlServer, error) {
	var listener *net.UnixListener
	err := withSocketPath(l.opts.Dir, func(path string) (err error) {
		_ = os.Remove(path) // we hold the directory's lock, so a socket here is a dead lab's
		listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: path})
		return err
	})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	c := &controlServer{lab: l}
	c.server.Handler = c
	go func() { _ = c.server.Serve(listener) }() // returns on close
	return c, nil
}

func (c *controlServer) close() {
	c.server.Close()
	os.Remove(filepath.Join(c.lab.opts.Dir, socketName))
}

func (c *controlServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var command Command
	var answer string
	err := json.NewDecoder(r.Body).Decode(&command)
	if err == nil {
		answer, err = c.execute(r.Context(), command)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	fmt.Fprint(w, answer)
}

func (c *controlServer) execute(ctx context.Context, command Command) (string, error) {
	l := c.lab
	actions := map[string]func(string) error{
		"kill": l.Kill, "reboot": l.Reboot, "stop": l.Stop, "start": l.Start, "pause": l.Pause, "resume": l.Resume,
		"wipe": l.Wipe, "save-disk": l.SaveDisk, "rollback": l.Rollback, "unmount": l.Unmount, "mount": l.Mount,
	}
	if action, ok := actions[command.Verb]; ok {
		return "", action(command.Target)
	}
	sites := strings.Split(command.Target, ",")
	switch command.Verb {
	case "wait":
		return "", l.WaitReady(ctx, command.Target)
	case "add":
		added, err := l.AddNode(ctx, command.Target)
		return added.Name, err
	case "cut":
		return "", l.Cut(sites...)
	case "cut-out":
		return "", l.CutOneWay(sites, l.otherSites(sites))
	case "cut-in":
		return "", l.CutOneWay(l.otherSites(sites), sites)
	case "cut-link", "cut-way":
		if len(sites) != 2 || sites[0] == sites[1] {
			return "", fmt.Errorf("%s needs two sites, separated by a comma", command.Verb)
		}
		if command.Verb == "cut-way" {
			return "", l.CutOneWay(sites[:1], sites[1:])
		}
		return "", l.CutLink(sites[0], sites[1])
	case "heal":
		l.Heal()
		return "", nil
	}
	return "", fmt.Errorf("the running lab does not know %q; restart it with this binary", command.Verb)
}
