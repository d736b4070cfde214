package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAHandWrittenFileLoadsOrNamesItsLine(t *testing.T) {
	load := func(text string) (File, error) {
		path := filepath.Join(t.TempDir(), FileName)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return LoadFile(path)
	}
	const start = `{"nodes": [{"site": "genoa", "client": "a:1"}`
	if file, err := load("\ufeff" + start + "\r\n]}"); err != nil || file.Nodes[0].Site != "genoa" {
		t.Errorf("with a byte-order mark: got %v, %v", file, err)
	}
	if _, err := load(start + ",\n]}"); err == nil || !strings.Contains(err.Error(), "line 2: ") {
		t.Errorf("with a trailing comma: got %v", err)
	}
}
