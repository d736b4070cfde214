package modeltest

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// A Line of a script is a name and some arguments: "genoa reads=10 down". Its methods panic on what is malformed.
type Line struct {
	Name string
	args map[string]string
}

// A Script carries out a command, given the lines below it, and returns what it prints.
type Script func(command Line, input []Line) string

// RunScripts runs each file in testdata, with a script of its own.
func RunScripts(t *testing.T, start func() Script) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		script := start()
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			command := Line{d.Cmd, make(map[string]string)}
			for _, arg := range d.CmdArgs {
				command.args[arg.Key] = strings.Join(arg.Vals, ",")
			}
			var input []Line
			for text := range strings.Lines(d.Input) {
				words := strings.Fields(text)
				line := Line{words[0], make(map[string]string)}
				for _, word := range words[1:] {
					key, value, _ := strings.Cut(word, "=")
					line.args[key] = value
				}
				input = append(input, line)
			}
			return script(command, input)
		})
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Has reports whether an argument is given.
func (l Line) Has(key string) bool {
	_, given := l.args[key]
	return given
}

// Text returns an argument, or "".
func (l Line) Text(key string) string { return l.args[key] }

// List returns the parts of an argument between its commas.
func (l Line) List(key string) []string {
	return strings.FieldsFunc(l.args[key], func(r rune) bool { return r == ',' })
}

// Number returns an argument, or zero.
func (l Line) Number(key string) float64 { return l.NumberOr(key, 0) }

// NumberOr returns an argument, or a default.
func (l Line) NumberOr(key string, otherwise float64) float64 {
	if !l.Has(key) {
		return otherwise
	}
	return must(strconv.ParseFloat(l.args[key], 64))
}

// Duration returns an argument, or zero.
func (l Line) Duration(key string) time.Duration {
	return must(time.ParseDuration(cmp.Or(l.args[key], "0")))
}

// Protocols returns those that the argument "protocols" lists, or none.
func (l Line) Protocols() []plan.Protocol {
	if !l.Has("protocols") {
		return nil
	}
	return must(policy.ParseProtocols(l.args["protocols"]))
}

// Sites returns the sites that an argument lists.
func (l Line) Sites(w *model.World, key string) (sites model.Sites) {
	for _, name := range l.List(key) {
		sites |= model.Only(w.Index(plan.Site(name)))
	}
	return sites
}

// Link returns the link that the arguments in, out, used (all in MB/s) and pressure describe.
func (l Line) Link() model.Link {
	pipe := func(key string) model.Pipe {
		if !l.Has(key) {
			return model.Pipe{}
		}
		return model.Pipe{Capacity: l.Number(key) * 1e6, Used: l.Number("used") * 1e6, Pressure: uint8(l.Number("pressure"))}
	}
	return model.Link{In: pipe("in"), Out: pipe("out")}
}

// Choice is the inverse of World.Describe.
func Choice(w *model.World, text string) model.Choice {
	text, pledged := strings.CutSuffix(text, model.PledgedSuffix)
	protocol, sites, _ := strings.Cut(text, "@")
	names := strings.Split(sites, "+")
	c := model.Choice{Protocol: must(plan.ParseProtocol(protocol)), Leader: w.Index(plan.Site(names[0])), Pledged: pledged}
	if c.Protocol == plan.Subset {
		for _, name := range names {
			c.Readers |= model.Only(w.Index(plan.Site(name)))
		}
	}
	return c
}

// Demand reads lines such as "genoa reads=10 writes=2 shared=1 bytes=100". The name "each" stands for every site.
func Demand(w *model.World, lines []Line) model.Demand {
	d := model.Demand{Rates: make(model.Flows, len(w.Names)), Sizes: make(model.Flows, len(w.Names))}
	for _, l := range lines {
		if l.Name != "each" && !slices.Contains(w.Names, plan.Site(l.Name)) {
			panic("no such site: " + l.Name)
		}
		for site, name := range w.Names {
			if bytes := l.Number("bytes"); l.Name == "each" || l.Name == string(name) {
				d.Rates[site] = model.Mix{Reads: l.Number("reads"), Writes: l.Number("writes"), Shared: l.Number("shared")}
				d.Sizes[site] = model.Mix{Reads: bytes, Writes: bytes, Shared: bytes}
			}
		}
	}
	return d
}
