package envtest

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A Command is one line of a script: a name, positional arguments, and options of the form key=value or key.
type Command struct {
	Name string
	args []string
	t    *testing.T
	out  *strings.Builder
}

// Walk runs the scripts in testdata, each with a fresh interpreter. A directive's input lines are further commands, and
// what all of them print is its result. A command that starts with "quietly" prints nothing.
func Walk(t *testing.T, newInterpreter func() func(Command)) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		run := newInterpreter()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			first := d.Cmd
			for _, arg := range d.CmdArgs {
				first += " " + arg.String()
			}
			var out strings.Builder
			for line := range strings.Lines(first + "\n" + d.Input) {
				words, to := strings.Fields(line), &out
				if words[0] == "quietly" {
					words, to = words[1:], new(strings.Builder)
				}
				if words[0] == "reset" {
					run = newInterpreter()
				} else {
					run(Command{Name: words[0], args: words[1:], t: t, out: to})
				}
			}
			return out.String()
		})
	})
}

// Quiet returns a command whose result is dropped, for a test that drives an interpreter without a script.
func Quiet(t *testing.T) Command { return Command{t: t, out: new(strings.Builder)} }

// Printf adds a line to the result.
func (c Command) Printf(format string, args ...any) { fmt.Fprintf(c.out, format+"\n", args...) }

// Unknown fails the test.
func (c Command) Unknown() { c.t.Fatalf("unknown command or argument in %s %v", c.Name, c.args) }

// Arg returns a positional argument, or the empty value.
func (c Command) Arg(i int) Value {
	if i >= len(c.args) {
		return Value{t: c.t}
	}
	return Value{c.args[i], c.t}
}

// Has reports whether a bare option is given.
func (c Command) Has(key string) bool { return slices.Contains(c.args, key) }

// Option returns the value of an option, or a default.
func (c Command) Option(key, otherwise string) Value {
	for _, arg := range c.args {
		if value, found := strings.CutPrefix(arg, key+"="); found {
			return Value{value, c.t}
		}
	}
	return Value{otherwise, c.t}
}

// A Value is an argument. Its methods fail the test if it has another form, and take the empty one for zero.
type Value struct {
	Text string
	t    *testing.T
}

// Int parses a number, with K or M for powers of 1024.
func (v Value) Int() int {
	text, scale := v.Text, 1
	if digits, found := strings.CutSuffix(text, "K"); found {
		text, scale = digits, 1<<10
	} else if digits, found := strings.CutSuffix(text, "M"); found {
		text, scale = digits, 1<<20
	}
	n, err := strconv.Atoi(text)
	if err != nil && text != "" {
		v.t.Fatal(err)
	}
	return n * scale
}

// Uint is Int for an index or a term.
func (v Value) Uint() uint64 { return uint64(v.Int()) }

// Node is Int for a node's ID.
func (v Value) Node() plan.NodeID { return plan.NodeID(v.Int()) }

// Nodes parses IDs that are separated by commas.
func (v Value) Nodes() (nodes plan.Nodes) {
	for id := range strings.FieldsFuncSeq(v.Text, func(r rune) bool { return r == ',' }) {
		nodes = nodes.With(Value{id, v.t}.Node())
	}
	return nodes
}

// Position parses term/index.
func (v Value) Position() group.Position {
	term, index, _ := strings.Cut(v.Text, "/")
	return group.Position{Term: Value{term, v.t}.Uint(), Index: Value{index, v.t}.Uint()}
}

// Duration parses a time such as 25ms.
func (v Value) Duration() time.Duration {
	d, err := time.ParseDuration(v.Text)
	if err != nil && v.Text != "" {
		v.t.Fatal(err)
	}
	return d
}

// Among returns the index of the value among some names.
func (v Value) Among(names ...string) int {
	i := slices.Index(names, v.Text)
	if i < 0 {
		v.t.Fatalf("%q is not among %v", v.Text, names)
	}
	return i
}
