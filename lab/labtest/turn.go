package labtest

import (
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// longestWait is how long a package waits for a turn before it runs without one. `go test` kills it
// after eleven minutes, waiting included, and a shared machine is a better chance than that.
const longestWait = 7 * time.Minute

// turns returns how many heavy packages may run at once and still keep their time limits. From eight
// cores up, `go test` starts nearly all of them together, and one line would be too long.
func turns() int {
	cores := runtime.GOMAXPROCS(0) // unlike NumCPU, it heeds a container's limit
	if cores < 8 {
		return 1
	}
	return max(2, cores/8)
}

// inTurn calls run once the package has a turn. If alone, it first waits until no other heavy package of this
// checkout is running, or waiting to.
func inTurn(alone bool, run func() int) (int, error) {
	if knownbug.Unmarked() { // the marked test that started this process has the turn
		return run(), nil
	}
	prefix, err := lockPrefix()
	if err != nil {
		return 0, err
	}
	mode := syscall.LOCK_SH
	if alone {
		mode = syscall.LOCK_EX
	}
	machine, err := lock(prefix+"machine.lock", mode)
	if err != nil {
		return 0, err
	}
	defer machine.Close()
	turn, err := awaitTurn(prefix)
	if err != nil {
		return 0, err
	}
	defer turn.Close() // which a nil file allows
	return run(), nil
}

// lockPrefix returns how the paths of this checkout's lock files begin.
func lockPrefix() (string, error) {
	root, err := findRoot()
	checkout := fnv.New64a()
	fmt.Fprint(checkout, os.Getuid(), root)
	return filepath.Join(os.TempDir(), fmt.Sprintf("shapeshift-test-%x-", checkout.Sum64())), err
}

// awaitTurn waits until the machine has room for one more heavy package, as `go test ./...` would
// otherwise start them all at once. The turn is a file lock, shared by the tests of one checkout,
// and lasts until the file is closed or the process ends. The file is nil if the wait was given up.
func awaitTurn(prefix string) (*os.File, error) {
	deadline := time.Now().Add(longestWait)

	// Only the head of the line looks for a turn, so that no package is passed over again and again.
	head, err := lock(prefix+"line.lock", syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer head.Close()
	for ; time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for turn := range turns() {
			file, err := lock(fmt.Sprint(prefix, turn, ".lock"), syscall.LOCK_EX|syscall.LOCK_NB)
			if err == nil {
				awaitCalm(prefix, deadline)
			}
			if !errors.Is(err, syscall.EWOULDBLOCK) {
				return file, err
			}
		}
	}
	return nil, nil
}

func lock(path string, mode int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), mode); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// Yield gives the process the lowest priority. It is for tests that keep every core busy but are in
// no hurry, and would otherwise make the real processes of another package late.
func Yield() {
	const lowest = 19
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, lowest) // a refusal only leaves things as they were
	// On Linux each thread has its own priority, which those that it starts inherit.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, lowest)
		}
	}
}
