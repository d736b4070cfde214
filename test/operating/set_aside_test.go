package operating_test

// This file tests the erasure of barred keys from what a node has set aside, in previous/ and evidence/.

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// withFourthSite returns the first and the last node of a cluster in which every node has every key.
func withFourthSite(t *testing.T, dir string) (a, d *process) {
	a, _, _ = threeByHand(t, dir)
	mustCLI(t, "site", "add", "d", "--admin", a.admin)
	d = startMember(t, dir, "d", "--join", a.peer)
	mustCLI(t, "pin", "--admin", a.admin, "--prefix", "", "--protocol", "rowaa", "--leader", "a")
	settled(t, a.admin, "a", "b", "c", "d")
	return a, d
}

// takeNewID restarts node d so that it moves its files to previous/, as one does whose disk has been found old.
func takeNewID(t *testing.T, dir string, a, d *process) *process {
	d.end(syscall.SIGTERM)
	must(t, os.WriteFile(filepath.Join(dir, "d", "current", "RETIRED"), []byte("its disk is old"), 0o600))
	d = startMember(t, dir, "d", "--join", a.peer)
	d.logs("set the old data aside")
	return d
}

// filesWith returns the files under a directory that have some text, as it is or as evidence spells a value.
func filesWith(dir, text string) (paths []string) {
	encoded := base64.StdEncoding.EncodeToString([]byte(text))
	eachFile(dir, func(path string, _ int64) {
		data, _ := os.ReadFile(path)
		if bytes.Contains(data, []byte(text)) || bytes.Contains(data, []byte(encoded)) {
			paths = append(paths, path)
		}
	})
	return paths
}

func TestBarredDataLeavesWhatANodeHasSetAside(t *testing.T) {
	t.Setenv("SHAPESHIFT_CHECK_INTERVAL", "0")
	dir, name, secret, altered := t.TempDir(), rand.Text(), rand.Text(), rand.Text()
	data := filepath.Join(dir, "d")
	a, d := withFourthSite(t, dir)
	c := dial(t, d.client, nil)
	c.put("eu/"+name, secret)
	c.put("us/1", "sound")
	c.expect("us/1", "sound")
	d.end(syscall.SIGTERM)
	alter(t, data, "us/1", altered)
	d = startMember(t, dir, "d", "--join", a.peer)
	settled(t, a.admin, "a", "b", "c", "d")
	refusedCLI(t, "the replica on d differed", "check", "--admin", a.admin)
	d.logs("rebuilt a replica")
	d = takeNewID(t, dir, a, d)
	for _, part := range []string{"previous", "evidence"} {
		if filesWith(filepath.Join(data, part), secret) == nil {
			t.Fatalf("%s lacks the value even before the policy", part)
		}
	}

	mustCLI(t, "policy", "set", "--admin", a.admin, "--prefix", "eu/", "--sites", "a,b,c")
	expectErased(t, d, dir, name)
	if paths := filesWith(data, secret); paths != nil {
		t.Errorf("%v still have the barred value", paths)
	}
	if filesWith(filepath.Join(data, "evidence"), altered) == nil {
		t.Error("the evidence has lost the only copy of another key's value")
	}
	dial(t, a.client, nil).expect("us/1", "sound")
	dial(t, a.client, nil).expect("eu/"+name, secret)
}

// A recovery can lose writes that an old disk still has.
func TestAnOldDiskThatMayHaveTheOnlyCopyIsKeptAndNotSaidToBeErased(t *testing.T) {
	t.Parallel()
	dir, secret := t.TempDir(), rand.Text()
	previous := filepath.Join(dir, "d", "previous")
	a, d := withFourthSite(t, dir)
	dial(t, d.client, nil).put("eu/1", secret)
	dial(t, d.client, nil).expect("eu/1", secret)
	d = takeNewID(t, dir, a, d)
	mustCLI(t, "site", "add", "e", "--admin", a.admin)
	startMember(t, dir, "e", "--join", a.peer).end(syscall.SIGKILL)
	mustCLI(t, "recover", "--admin", a.admin, "--lost", "e", "--they-are-off", "--yes")

	mustCLI(t, "policy", "set", "--admin", a.admin, "--prefix", "eu/", "--sites", "a,b,c")
	expectUnerased := func(want int) {
		eventually(t, func() error {
			if line := fmt.Sprintf("\nshapeshift_barred_data_set_aside %d\n", want); !strings.Contains(fetch(t, d.admin, "/metrics"), line) {
				return fmt.Errorf("the metrics lack %q", line)
			}
			return nil
		})
	}
	for range 2 {
		d.logs("cannot erase the barred keys from what is set aside")
		expectUnerased(1)
		if strings.Contains(d.log(), "erased the barred") || filesWith(previous, secret) == nil {
			t.Fatalf("previous/ has the value in %v, and the log says:\n%s", filesWith(previous, secret), d.log())
		}
		d = d.again().serving()
	}

	d.logs("cannot erase the barred keys from what is set aside")
	must(t, os.Rename(previous, filepath.Join(dir, "in a permitted site")))
	d.logs("erased the barred keys")
	expectUnerased(0)
	if paths := filesWith(filepath.Join(dir, "d"), secret); paths != nil {
		t.Errorf("%v still have the barred value", paths)
	}
}
