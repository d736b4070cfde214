package reconfig_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// A learner behind a thin link is fed in the foreground when its site's reads no longer fit that link. The history
// stays on the other replicas just as it does for one in the background, so its snapshot should leave that out too.
// Once it does, this script belongs in testdata, as history-learner.
func TestHistoryLearner(t *testing.T) {
	if knownbug.Fails(t, "bug-thin-site.md", `history=true background=false`) {
		return
	}
	const story = `peer 3 link-full
replica 7 a-m voters=1,2
write 7 a 1M 3
supply 7 to=3
----
to n3: offer group 7 for leader 1, history=false background=false
`
	t.Chdir(t.TempDir())
	if err := os.Mkdir("testdata", 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join("testdata", "history-learner"), []byte(story), 0o600); err != nil {
		t.Fatal(err)
	}
	TestScripts(t)
}
