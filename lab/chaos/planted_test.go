package chaos

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// The nodes are built with a bug that lets writes be acknowledged without the readers that must have them.
func TestChaosDoesNotMissStaleReaders(t *testing.T) {
	if labtest.MayFailUnderLoad(t, "bug-chaos-stale-readers.md", `chaos did not notice`) {
		return
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	run := func(name string, args ...string) ([]byte, error) {
		command := exec.CommandContext(t.Context(), name, args...)
		command.Dir = labtest.Root(t)
		return command.CombinedOutput()
	}
	dir := t.TempDir()
	rule := filepath.Join(labtest.Root(t), "internal/protocol/replica/stability/stability.go")
	source, err := os.ReadFile(rule)
	must(err)
	const wait = "acked < index &&"
	if !bytes.Contains(source, []byte(wait)) {
		t.Fatal("the bug could not be planted")
	}
	broken, overlay, planted := filepath.Join(dir, "stability.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "planted")
	must(os.WriteFile(broken, bytes.Replace(source, []byte(wait), []byte("false && "+wait), 1), 0o600))
	replacement, err := json.Marshal(map[string]any{"Replace": map[string]string{rule: broken}})
	must(err)
	must(os.WriteFile(overlay, replacement, 0o600))
	if output, err := run("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", planted, "./cmd/shapeshift"); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}

	report, _ := run(labtest.Binary(t), "chaos", "--binary", planted, "--dir", filepath.Join(dir, "lab"),
		"--nodes-per-site", "1", "--duration", "35s", "--faults", "none", "--seed", "7") // it exits with 1 if it notices
	switch row := regexp.MustCompile(`(?m)^(2 each key is linearizable|3 no read goes back) .*`).FindAll(report, -1); {
	case row == nil:
		t.Errorf("there is no verdict:\n%s", report)
	case !bytes.Contains(bytes.Join(row, nil), []byte("BROKEN")):
		t.Errorf("chaos did not notice:\n%s", report)
	}
}
