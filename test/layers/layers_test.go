// Package layers_test holds the rules for what may import what. They concern the code that ships:
// a test may import anything.
package layers_test

import (
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/shapeshift-kv/shapeshift/"

// folders lists those under internal/, lowest first, each with its packages in layers, lowest first.
// A package may import only from lower folders, and from lower layers of its own.
var folders = []struct {
	name   string
	layers [][]string
}{
	{"base", [][]string{{"fifo", "invariant", "prefetch", "yamlfile"}, {"codec", "hashmap"}, {"keys", "version"}, {"kv", "plan"}, {"clock", "policy"}, {"membership"}}},
	{"storage", [][]string{{"durable"}, {"archive", "datadir", "mvcc", "wal"}}},
	{"protocol", [][]string{
		{"event"},
		{"effect"},
		{"control/model", "directory", "group", "knobs"},
		{"admission", "checksum", "control/observe", "locktable", "ttl", "wire"},
		// The parts of the controller whose state travels in messages come below those.
		{"control/capacity", "control/cut", "control/decide", "control/gauge", "raftlog"},
		{"rebalance/place", "rebalance/reserve"},
		{"control/advice"},
		{"closing", "clustertime", "readlease", "liveness", "outbox", "pledge"},
		{"control/monitor"},
		{"rebalance"},
		{"control"},
		{"env"},
		{"replica/flow", "replica/rollback", "replica/stability"},
		{"replica/election"},
		{"detour", "replica", "route", "snapshot"},
		{"permit", "upkeep"},
		{"consistency", "heartbeat", "reconfig", "serve", "txn"},
		{"recovery", "redirect"},
		{"feed", "readpool"},
		{"node", "shard"},
		{"host"},
	}},
	{"network", [][]string{{"certs", "errand", "fec", "socket"}, {"rpc", "transport"}}},
	{"server", [][]string{
		{"monotonic", "share"},
		{"auth", "bucket", "fastget", "hot", "hugepages", "inflight", "threads", "lessor", "logging", "machine", "memory", "watch"},
		{"dashboard", "etcdapi", "loop"},
		{"census"},
		{"overview", "registry"},
		{"admin"},
		{"backup"},
		{"node"},
	}},
}

// testAids are imported only by tests, and so belong to no layer.
var testAids = []string{
	"base/kv/kvtest",
	"protocol/control/controltest",
	"protocol/control/model/modeltest",
	"protocol/env/envtest",
	"protocol/group/grouptest",
	"protocol/host/hosttest",
	"protocol/route/routetest",
}

// etcdUsers may use etcd's types. Backup is a client of the store, like any other.
var etcdUsers = []string{"internal/server/etcdapi", "internal/server/backup", "lab", "examples"}

// etcdRecipes are the Lock and Election services. They are in the module of etcd's server, but use only its client.
var etcdRecipes = []string{
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election",
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock",
}

type goPackage struct {
	ImportPath, Dir        string
	GoFiles, Imports, Deps []string
}

func (p goPackage) path() string { return strings.TrimPrefix(p.ImportPath, module) }

func packages(t *testing.T) (all []goPackage) {
	output, err := exec.Command("go", "list", "-json=ImportPath,Dir,GoFiles,Imports,Deps", module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for decoder := json.NewDecoder(strings.NewReader(string(output))); decoder.More(); {
		var p goPackage
		if err := decoder.Decode(&p); err != nil {
			t.Fatal(err)
		}
		// This tells `go test` that a cached result is void once the package changes.
		if _, err := filepath.Glob(filepath.Join(p.Dir, "*")); err != nil {
			t.Fatal(err)
		}
		all = append(all, p)
	}
	return all
}

// under reports whether path is one of the roots, or beneath one.
func under(path string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(path+"/", root+"/") })
}

// layerOf numbers the layers of all the folders together. It returns -1 for a package that is in none.
func layerOf(path string) int {
	below := 0
	for _, folder := range folders {
		name, inside := strings.CutPrefix(path, "internal/"+folder.name+"/")
		i := slices.IndexFunc(folder.layers, func(names []string) bool { return slices.Contains(names, name) })
		if inside && i >= 0 {
			return below + i
		}
		below += len(folder.layers)
	}
	return -1
}

// pure reports whether a package runs in the simulation, where a seed must decide everything.
// Storage does too, but on a file system that is passed in.
func pure(path string) bool {
	return layerOf(path) >= 0 && under(path, "internal/base", "internal/protocol")
}

func TestImportsPointDown(t *testing.T) {
	for _, p := range packages(t) {
		name, internal := strings.CutPrefix(p.path(), "internal/")
		if !internal || slices.Contains(testAids, name) {
			continue
		}
		own := layerOf(p.path())
		if own < 0 {
			t.Errorf("%s is in no layer: add it to one", p.path())
			continue
		}
		for _, imported := range p.Imports {
			path, ours := strings.CutPrefix(imported, module)
			if under(path, "api") && under(p.path(), "internal/server") {
				continue // generated code, which imports nothing of ours
			}
			if layer := layerOf(path); ours && (layer < 0 || layer >= own) {
				t.Errorf("%s imports %s, which is not in a lower layer", p.path(), path)
			}
		}
	}
}

func TestEtcdStaysAtTheEdge(t *testing.T) {
	for _, p := range packages(t) {
		for _, imported := range p.Imports {
			if under(imported, "go.etcd.io/etcd") && !under(p.path(), etcdUsers...) {
				t.Errorf("%s imports %s; only %v may", p.path(), imported, etcdUsers)
			}
		}
	}
}

func TestTheBinaryLinksNothingMeantForTests(t *testing.T) {
	all := packages(t)
	binary := all[slices.IndexFunc(all, func(p goPackage) bool { return p.path() == "cmd/shapeshift" })]
	for _, linked := range binary.Deps {
		aid := slices.Contains(testAids, strings.TrimPrefix(linked, module+"internal/"))
		server := under(linked, "go.etcd.io/etcd/server") && !under(linked, etcdRecipes...)
		if aid || server || under(linked, "github.com/chromedp", module+"lab/labtest") {
			t.Errorf("the binary links %s", linked)
		}
	}
}

func TestPurePackagesArePure(t *testing.T) {
	for _, p := range packages(t) {
		if !pure(p.path()) {
			continue
		}
		for _, imported := range p.Imports {
			if under(imported, "context", "crypto/rand", "golang.org/x/sync", "net", "os", "syscall") {
				t.Errorf("%s imports %s", p.path(), imported)
			}
		}
		for _, name := range p.GoFiles {
			files := token.NewFileSet()
			file, err := parser.ParseFile(files, filepath.Join(p.Dir, name), nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(file) {
				if what := impurity(node); what != "" {
					t.Errorf("%v: %s", files.Position(node.Pos()), what)
				}
			}
		}
	}
}

var (
	realTime   = strings.Fields("Now Since Until Sleep After AfterFunc Tick NewTimer NewTicker")
	seededRand = strings.Fields("Rand Source New NewPCG NewChaCha8 PCG")
)

func impurity(node ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "starts a goroutine"
	case *ast.SelectorExpr:
		from, _ := node.X.(*ast.Ident)
		switch {
		case from == nil || from.Obj != nil: // not a package
		case from.Name == "time" && slices.Contains(realTime, node.Sel.Name):
			return "uses the real clock"
		case from.Name == "rand" && !slices.Contains(seededRand, node.Sel.Name):
			return "uses unseeded randomness"
		}
	}
	return ""
}

// The transport imports wire, and so would be rebuilt, and need testing again, with whatever that depends on.
func TestWireNeedsNeitherTheControllerNorTheStorage(t *testing.T) {
	all := packages(t)
	wire := all[slices.IndexFunc(all, func(p goPackage) bool { return p.path() == "internal/protocol/wire" })]
	for _, dep := range wire.Deps {
		if under(strings.TrimPrefix(dep, module), "internal/storage", "internal/protocol/control", "internal/protocol/rebalance") {
			t.Errorf("wire depends on %s", dep)
		}
	}
}
