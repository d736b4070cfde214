// Command plant shows that the simulation catches bugs. It builds the simulation once for each bug
// in bugs.go, with that bug laid over the source, and runs seeds until one fails, or else the
// bug's script. The files on disk are never changed, and the server holds no switch for any of this.
//
//	go run ./lab/sim/plant [-seeds N] [NAME...]
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// failure matches the first failure in the simulation's output, which lists them in order of seed.
var failure = regexp.MustCompile(`seed (\d+): (.*?) at \d`)

func main() {
	seeds := flag.Int("seeds", 3000, "give up on a bug after this many seeds")
	flag.Parse()
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		fmt.Fprintln(os.Stderr, "plant: run this inside the repository:", err)
		os.Exit(2)
	}
	missed := 0
	for i, b := range bugs {
		if flag.NArg() > 0 && !slices.Contains(flag.Args(), b.name) || i > 0 && bugs[i-1].name == b.name {
			continue
		}
		verdict, err := b.hunt(strings.TrimSpace(string(root)), *seeds)
		if err != nil {
			verdict = "MISSED: " + err.Error()
			missed++
		}
		fmt.Printf("%-28s %s\n", b.name, verdict)
	}
	if missed > 0 {
		os.Exit(1)
	}
}

// hunt returns how the simulation caught the bug.
func (b bug) hunt(root string, seeds int) (string, error) {
	dir, err := os.MkdirTemp("", "plant")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := b.overlay(root, dir)
	if err != nil {
		return "", err
	}
	script, player := scripts[b.name], cmp.Or(families[b.name], "TestSeeds")
	if slices.Contains(hiddenByClocks, b.name) {
		player = "TestLagging"
	}
	if strings.HasPrefix(b.name, "recover-") {
		player = "TestDisasters"
	}
	if strings.HasPrefix(b.name, "auth-") {
		player = "TestRevocations"
	}
	if strings.HasPrefix(b.name, "pledge-") {
		player = "TestPledgedReads"
	}
	if strings.HasPrefix(b.name, "feed-") {
		player = "TestWatches"
	}
	test := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-timeout=1h",
		cmp.Or(packages[b.name], "./lab/sim"), "-run", cmp.Or(script, player))
	if packages[b.name] == "" {
		test.Args = append(test.Args, "-failures", "1", "-seeds", fmt.Sprint(seeds))
	}
	test.Dir, test.Env = root, append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlay) // for the nodes that a test builds
	output, err := test.CombinedOutput()
	switch {
	case script != "" && bytes.Contains(output, []byte("--- FAIL: "+script)):
		return "caught by no seed, but by " + script, nil
	case err == nil:
		return "", fmt.Errorf("%s passed", cmp.Or(script, fmt.Sprint(seeds, " seeds")))
	}
	match := failure.FindSubmatch(output)
	if match == nil {
		return "", fmt.Errorf("the simulation did not run:\n%s", output)
	}
	return fmt.Sprintf("caught by seed %-5s %s", match[1], match[2]), nil
}

// overlay writes the files that a bug changes into dir, and returns the path of an overlay for the go command.
func (b bug) overlay(root, dir string) (string, error) {
	replace := make(map[string]string)
	for i, piece := range bugs {
		if piece.name != b.name {
			continue
		}
		original := filepath.Join(root, "internal", piece.file)
		source, err := os.ReadFile(cmp.Or(replace[original], original))
		if err != nil {
			return "", err
		}
		if strings.Count(string(source), piece.right) != 1 {
			return "", fmt.Errorf("internal/%s has changed; bring this bug up to date in bugs.go", piece.file)
		}
		replace[original] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		changed := strings.Replace(string(source), piece.right, piece.wrong, 1)
		if err := os.WriteFile(replace[original], []byte(changed), 0o600); err != nil {
			return "", err
		}
	}
	path := filepath.Join(dir, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	return path, errors.Join(err, os.WriteFile(path, overlay, 0o600))
}
