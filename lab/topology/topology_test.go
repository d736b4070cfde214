package topology

import (
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestShippedTopologiesLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../topologies/*.yaml")
	if len(paths) == 0 {
		t.Fatal("found no topologies")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestScalingLeavesTheOriginal(t *testing.T) {
	original, err := Parse([]byte("{sites: [a, b], rtt_ms: [[0, 2.5], [2.5, 0]], mbit: {b: 10}}"))
	if err != nil {
		t.Fatal(err)
	}
	scaled := original.ScaleCaps(0.5).ScaleDelays(2)
	if scaled.Mbit["b"] != 5 || scaled.RTT("a", "b") != 5*time.Millisecond {
		t.Errorf("scaled to %+v", scaled)
	}
	if original.Mbit["b"] != 10 || original.RTT("b", "a") != 2500*time.Microsecond {
		t.Errorf("the original became %+v", original)
	}
}

func TestErrorsNameTheField(t *testing.T) {
	const good = "sites: [a, b]\nrtt_ms: [[0, 1], [1, 0]]\n"
	for text, want := range map[string]string{
		"":                               "sites:",
		"[1, 2]":                         "want a YAML map",
		"sites: 5":                       "sites:",
		"sites: [a, a]":                  "sites[1]:",
		"sites: [../a]":                  "sites[0]:",
		"sites: [a]":                     "rtt_ms:",
		"{sites: [a], rtt_ms: [[x]]}":    "rtt_ms:",
		"{sites: [a], rtt_ms: [[0, 1]]}": "rtt_ms[0]:",
		"{sites: [a], rtt_ms: [[1]]}":    "rtt_ms[0][0]:",

		"{sites: [a, b], rtt_ms: [[0, 1], [2, 0]]}":       "rtt_ms[1][0]:",
		"{sites: [a, b], rtt_ms: [[0, -1], [-1, 0]]}":     "rtt_ms[0][1]:",
		"{sites: [a, b], rtt_ms: [[0, .nan], [.nan, 0]]}": "rtt_ms[0][1]:",

		good + "mbit: {c: 1}": "mbit.c:",
		good + "mbit: {a: 0}": "mbit.a:",
		good + "mbit: [1]":    "mbit:",
		good + "mbps: {a: 1}": "mbps:",

		good + "---\nmbit: {a: 1}": "it has several documents",
		good + "mbit:\n\ta: 1":     "yaml: line 4: found character that cannot start any token; common causes are a tab",
	} {
		_, err := Parse([]byte(text))
		if err == nil || !strings.HasPrefix(err.Error(), want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("%q: got %v, want one line that begins %q", text, err, want)
		}
	}
}
