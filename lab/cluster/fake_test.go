package cluster

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

// fakeNode records how it was started, as a line of the file "starts", and claims to serve.
func fakeNode(args []string) error {
	flags := flag.NewFlagSet("node", flag.ExitOnError)
	data, admin := flags.String("data", "", ""), flags.String("listen-admin", "", "")
	join, protocols := flags.String("join", "", ""), flags.String("protocols", "", "")
	copies := flags.String("copies", "a,b,c", "the sites that its one group has reached")
	flags.Bool("insecure", false, "")
	for _, ignored := range []string{"name", "site", "listen-client", "listen-peer", "peer-proxy", "survive"} {
		flags.String(ignored, "", "")
	}
	if err := flags.Parse(args); err != nil {
		return err
	}
	start := "joined\n"
	if *join == "" {
		start = "founded:" + *protocols + "\n"
	}
	if err := os.MkdirAll(*data, 0o755); err != nil {
		return err
	}
	path := filepath.Join(*data, "starts")
	earlier, _ := os.ReadFile(path)
	if err := os.WriteFile(path, append(earlier, start...), 0o644); err != nil {
		return err
	}

	http.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/api/groups", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode([]map[string]any{{"id": 1, "copies": strings.Split(*copies, ",")}})
	})
	http.HandleFunc("/crash", func(http.ResponseWriter, *http.Request) {
		go panic("as requested")
	})
	return http.ListenAndServe(*admin, nil)
}
