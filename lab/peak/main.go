//go:build linux

// Peak measures the most gets and puts that one node serves, and one member of etcd on the same cores:
//
//	go build -o bin/ ./cmd/shapeshift ./lab/etcdlab ./lab/peak
//	bin/peak --cores 2,8 bin/shapeshift bin/etcdlab
//
// Each server starts afresh, with its default settings, on the first of the cores that this program may use. The client
// takes the rest. A few keys are far more popular than others, and every answer is checked. It needs taskset.
package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	flag "github.com/spf13/pflag"

	"github.com/shapeshift-kv/shapeshift/lab/internal/lone"
)

var (
	coreCounts  = flag.IntSlice("cores", []int{2}, "how many cores the server gets")
	clientKinds = flag.StringSlice("clients", []string{"lean", "etcd"}, "lean is lab/bench/unary, and etcd is etcd's Go client")
	secure      = flag.Bool("tls", false, "use TLS, with clients' certificates")
	keyCount    = flag.Int("keys", 100_000, "how many keys there are")
	valueBytes  = flag.Int("value-bytes", 1000, "the size of a value")
	connections = flag.Int("connections", 32, "how many connections the callers share")
	callers     = flag.Int("callers", 4096, "how many requests are open at once")
	warmUp      = flag.Duration("warm-up", 25*time.Second, "how long the first puts run unmeasured, while a node splits its keys into groups")
	duration    = flag.Duration("duration", 5*time.Second, "how long each load is measured")
)

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "peak:", err)
		os.Exit(1)
	}
}

func run(binaries []string) error {
	switch {
	case len(binaries) == 0:
		return errors.New("name some builds of shapeshift or etcdlab")
	case min(slices.Min(*coreCounts), *keyCount, *valueBytes, *connections, *callers, int(*duration)) < 1:
		return errors.New("every count, size and duration must be positive")
	}
	cores, err := lone.Reserve(slices.Max(*coreCounts))
	if err != nil {
		return err
	}
	fmt.Printf(row, "SERVER", "CORES", "CLIENT", "PUTS/S", "µS", "GETS/S", "µS", "REFUSED")
	for _, n := range *coreCounts {
		for _, binary := range binaries {
			if err := measure(binary, cores[:n]); err != nil {
				return fmt.Errorf("%s: %w", binary, err)
			}
		}
	}
	return nil
}

const row = "%-14v %5v %-6v %7v %5v %8v %5v %7v\n"

// measure prints a row for each kind of client. The microseconds are of the server's CPU, for each request.
func measure(binary string, cores []string) error {
	s, err := lone.New(binary, cores, *secure)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := s.Start(); err != nil {
		return err
	}
	data := newTable()
	for i, kind := range *clientKinds {
		l, err := connect(s, kind, data)
		if err != nil {
			return err
		}
		defer l.close()
		settle := time.Second
		if i == 0 {
			settle = *warmUp
			if err := l.fill(); err != nil {
				return err
			}
		}
		puts, err := l.saturate((*caller).put, settle)
		if err != nil {
			return err
		}
		gets, err := l.saturate((*caller).get, time.Second)
		if err != nil {
			return err
		}
		fmt.Printf(row, binary, len(cores), kind, puts.perSecond, fmt.Sprintf("%.1f", puts.micros),
			gets.perSecond, fmt.Sprintf("%.1f", gets.micros), puts.refused+gets.refused)
	}
	return nil
}
