// Command plant shows that the simulation catches bugs. It builds the simulation with the bugs
// of bugs.go laid over the source, and for each in turn runs seeds until one fails, or else the
// bug's script. The files on disk are never changed, and the server holds no switch for any of this.
//
//	go run ./lab/sim/plant [-seeds N] [NAME...]
package main

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
)

// failure matches the first failure in the simulation's output, which lists them in order of seed.
var failure = regexp.MustCompile(`seed (\d+): (.*?) at \d`)

func main() {
	seeds := flag.Int("seeds", 3000, "give up on a bug after this many seeds")
	flag.Parse()
	listed, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		fmt.Fprintln(os.Stderr, "plant: run this inside the repository:", err)
		os.Exit(2)
	}
	root := strings.TrimSpace(string(listed))
	overlays, err := prepare(root)
	if err != nil {
		fmt.Fprintln(os.Stderr, "plant:", err)
		os.Exit(2)
	}
	missed := 0
	for i, b := range bugs {
		if flag.NArg() > 0 && !slices.Contains(flag.Args(), b.name) || i > 0 && bugs[i-1].name == b.name {
			continue
		}
		verdict, err := b.hunt(root, overlays[b.name], *seeds)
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

// prepare returns the overlay under which to hunt each bug. Most have the same.
func prepare(root string) (map[string]overlay, error) {
	overlays, build, shared := make(map[string]overlay), make(sharedBuild), make(overlay)
	for _, b := range bugs {
		if overlays[b.name] != nil {
			continue
		}
		files, err := planted(root, b.name)
		added := false
		if err == nil {
			added, err = build.add(b.name, files)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", b.name, err)
		}
		if overlays[b.name] = files; added {
			overlays[b.name] = shared
		}
	}
	maps.Copy(shared, build.overlay())
	return overlays, nil
}

// hunt returns how the simulation caught the bug.
func (b bug) hunt(root string, files overlay, seeds int) (string, error) {
	dir, err := os.MkdirTemp("", "plant")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := files.write(dir)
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
	test.Env = append(test.Env, chosen+"="+b.name)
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
