//go:build linux

// Features times each feature of etcd's API on one node, and on one member of etcd on the same cores:
//
//	go build -o bin/ ./cmd/shapeshift ./lab/etcdlab ./lab/features
//	bin/features bin/shapeshift bin/etcdlab
//
// It prints the mean time of a request in milliseconds, for each number of clients and each server, and the first server's
// time divided by the last one's. The servers take turns at each row. Every answer is checked.
// The rows of the command line need etcdctl, and etcd's restore needs etcdutl.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	flag "github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/lab/internal/lone"
)

var (
	coreCount    = flag.Int("cores", 3, "how many cores the servers get")
	clientCounts = flag.IntSlice("clients", []int{1, 32}, "how many clients there are, each with one request open")
	secure       = flag.Bool("secure", false, "use TLS and Auth, as a user who is not root")
	only         = flag.String("run", "", "time only the rows that match this regular expression")
	duration     = flag.Duration("duration", 300*time.Millisecond, "how long the clients start requests for, in each cell")
)

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "features:", err)
		os.Exit(1)
	}
}

func run(binaries []string) error {
	wanted, err := regexp.Compile(*only)
	switch {
	case err != nil:
		return err
	case len(binaries) == 0:
		return errors.New("name some builds of shapeshift or etcdlab")
	case slices.Min(*clientCounts) < 1:
		return errors.New("--clients must be positive")
	}
	cores, err := lone.Reserve(*coreCount)
	if err != nil {
		return err
	}
	var stores []*store
	for _, binary := range binaries {
		s, err := openStore(binary, cores)
		if err != nil {
			return fmt.Errorf("%s: %w", binary, err)
		}
		defer s.close()
		stores = append(stores, s)
	}
	printHeading(binaries)
	rows := slices.Concat(commands(), requests("grpc")) // backups come first, while the stores hold the same keys
	if !*secure {                                       // with Auth on, etcd's gateway refuses a certificate that has a name
		rows = append(rows, requests("json")...)
	}
	var failures []error
	for _, r := range rows {
		if !wanted.MatchString(r.name) {
			continue
		}
		if err := r.print(stores); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", r.name, err))
		}
	}
	return errors.Join(failures...)
}

func printHeading(binaries []string) {
	fmt.Printf("%-40s", "")
	for _, n := range *clientCounts {
		for _, binary := range binaries {
			fmt.Printf(" %10.10s", filepath.Base(binary))
		}
		fmt.Printf(" %6s", fmt.Sprint("×", n))
	}
	fmt.Println()
}

// A row is one feature at one size, through one interface, which is the first word of its name.
type row struct {
	name  string
	do    func(*client)
	alone bool // it is timed with only one client
}

func (r row) print(stores []*store) error {
	line := fmt.Sprintf("%-40s", r.name)
	for _, n := range *clientCounts {
		if r.alone && n > 1 {
			continue
		}
		var means []float64
		for _, s := range stores {
			mean, err := r.time(s, n)
			if err != nil {
				return fmt.Errorf("%s, with %d clients: %w", s.Binary, n, err)
			}
			means = append(means, mean.Seconds()*1000)
			line += fmt.Sprintf(" %10.3f", mean.Seconds()*1000)
		}
		line += fmt.Sprintf(" %6.2f", means[0]/means[len(means)-1])
	}
	fmt.Println(line)
	return nil
}

// time returns the mean time of the row's requests. Each client makes at least one.
func (r row) time(s *store, clients int) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(context.Background(), *duration+time.Minute)
	defer cancel()
	var group errgroup.Group
	var total, count atomic.Int64
	shared, end := &cell{prefix: fmt.Sprintf("app/%x/", time.Now().UnixNano())}, time.Now().Add(*duration)
	for i := range clients {
		c := s.newClient(ctx, strings.HasPrefix(r.name, "json"), shared, i)
		group.Go(func() error {
			return try(func() {
				for ; c.round == 0 || time.Now().Before(end); c.round++ {
					total.Add(int64(c.time(r.do)))
					count.Add(1)
				}
			})
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	if shared.check != nil {
		if err := try(shared.check); err != nil {
			return 0, err
		}
	}
	return time.Duration(total.Load() / count.Load()), nil
}

// A failure is an error or a wrong answer. The rows panic with one, so that they read as plain programs.
type failure struct{ error }

func try(do func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = cause
		default:
			panic(cause)
		}
	}()
	do()
	return nil
}

func check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func expect(right bool, what string) {
	if !right {
		check(errors.New("wrong answer: expected " + what))
	}
}
