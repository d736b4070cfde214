package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// TestMain lets the test binary stand in for a node, or for a program that runs a lab.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) > 1 && os.Args[1] == "node":
		panic(fakeNode(os.Args[2:]))
	case len(os.Args) > 1 && os.Args[1] == "lab":
		_, err := Start(context.Background(), Options{Dir: os.Args[2], Topology: threeSites, NodesPerSite: 1})
		fmt.Println(err)
		time.Sleep(time.Hour)
	}
	m.Run()
}

var threeSites = topology.Uniform(2*time.Millisecond, "a", "b", "c")

// fakeNode records how it was started, as a line of the file "starts", and claims to serve once
// some node of its lab has been sent init.
func fakeNode(args []string) error {
	flags := flag.NewFlagSet("node", flag.ExitOnError)
	data, admin := flags.String("data", "", ""), flags.String("listen-admin", "", "")
	join, protocols := flags.String("join", "", ""), flags.String("protocols", "", "")
	replicas := flags.String("replicas", "a,b,c", "the sites that its one group has reached")
	flags.Bool("insecure", false, "")
	for _, ignored := range []string{"name", "site", "listen-client", "listen-peer", "peer-proxy", "survive"} {
		flags.String(ignored, "", "")
	}
	if err := flags.Parse(args); err != nil {
		return err
	}
	record := func(line string) error {
		path := filepath.Join(*data, "starts")
		earlier, _ := os.ReadFile(path)
		return os.WriteFile(path, append(earlier, line+"\n"...), 0o644)
	}
	if _, err := os.Stat(filepath.Join(*data, "removed")); err == nil {
		log.Fatal(registry.ErrRemoved)
	}
	if *join == "" {
		return errors.New("started without --join")
	}
	if err := errors.Join(os.MkdirAll(*data, 0o755), record("joined")); err != nil {
		return err
	}

	founded := filepath.Join(*data, "..", "founded")
	http.HandleFunc("/api/init", func(w http.ResponseWriter, _ *http.Request) {
		if errors.Join(record("founded:"+*protocols), os.WriteFile(founded, nil, 0o644)) == nil {
			fmt.Fprintln(w, "{}")
		}
	})
	http.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) {
		if _, err := os.Stat(founded); err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	http.HandleFunc("/api/groups", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode([]map[string]any{{"id": 1, "replicas": strings.Split(*replicas, ",")}})
	})
	http.HandleFunc("/crash", func(http.ResponseWriter, *http.Request) {
		go panic("as requested")
	})
	return http.ListenAndServe(*admin, nil)
}
