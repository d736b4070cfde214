package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
)

// FileName is the file in a lab's directory that describes its nodes. It exists only while the
// lab is up.
const FileName = "cluster.json"

// State is what a node's process is doing.
type State string

// The states of a node.
const (
	Running State = "running"
	Paused  State = "paused"
	Down    State = "down"
)

// Node describes one node. Only its client address ever changes, when it enters a store that a recovery has founded.
type Node struct {
	Name   string `json:"name"`
	Site   string `json:"site"`
	Client string `json:"client"`
	Admin  string `json:"admin"` // empty for a store that has no admin API
	PID    int    `json:"pid"`   // 0 while the node is down
	Data   string `json:"data"`
	Peer   string `json:"peer,omitempty"`
	Log    string `json:"log,omitempty"`
	State  State  `json:"state,omitempty"`
}

// File is the content of cluster.json.
type File struct {
	Nodes []Node `json:"nodes"`
}

// LoadFile reads a cluster.json. Each node needs only a site and a client address.
func LoadFile(path string) (File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return File{}, fmt.Errorf("cluster file: %w", err)
	}
	var file File
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	if err := json.Unmarshal(text, &file); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			line := 1 + bytes.Count(text[:syntax.Offset], []byte("\n"))
			err = fmt.Errorf("line %d: %w; give plain JSON, with no comments or trailing commas", line, err)
		}
		return File{}, fmt.Errorf("cluster file %s: %w", path, err)
	}
	if len(file.Nodes) == 0 {
		return File{}, fmt.Errorf("cluster file %s: nodes: list at least one node", path)
	}
	for i, node := range file.Nodes {
		if node.Site == "" || node.Client == "" {
			return File{}, fmt.Errorf("cluster file %s: nodes[%d]: give both site and client", path, i)
		}
	}
	return file, nil
}

// Save replaces the file at path in one step, so that a reader never sees part of it.
func (f File) Save(path string) error {
	return saveJSON(path, f)
}

// Sites returns the sites in order of first appearance.
func (f File) Sites() []string {
	var sites []string
	for _, node := range f.Nodes {
		if !slices.Contains(sites, node.Site) {
			sites = append(sites, node.Site)
		}
	}
	return sites
}

// InSite returns the nodes of one site.
func (f File) InSite(site string) []Node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(node Node) bool { return node.Site != site })
}

func saveJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(text, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
