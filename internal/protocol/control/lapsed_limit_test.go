package control_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
)

// Singapore's link seems full for a moment, and its replica is spared. The limit is then forgotten. In the background
// the replica gets too little to catch up, so nothing but the foreground will ever end that.
func TestASiteIsNotSparedForEverOnceItsLinkHasNoLimit(t *testing.T) {
	const story = `start
2
----

nodes
s1 in=2 used=2 pressure=8
----

run for=5s
each reads=400 bytes=100
genoa writes=20 bytes=50000
----

groups
2 behind=s1 owed=2
----

nodes
s1
----

run for=2m
each reads=100 writes=2 bytes=1000
----
`
	t.Chdir(t.TempDir())
	if err := os.Mkdir("testdata", 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join("testdata", "story"), []byte(story), 0o600); err != nil {
		t.Fatal(err)
	}
	s := new(script)
	modeltest.RunScripts(t, func() modeltest.Script {
		return func(c modeltest.Line, input []modeltest.Line) string {
			t.Log(c.Name, "\n", s.run(c, input))
			return ""
		}
	})
	if in, out := s.controller.View().World.Thin(); in|out != 0 {
		t.Fatal("a link still has a limit")
	}
	if background := s.groups[0].background; background != "" {
		t.Errorf("two minutes after the last limit was forgotten, %s is still fed in the background", background)
	}
}
