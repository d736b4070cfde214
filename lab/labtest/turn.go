package labtest

import (
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

// coresPerTurn is what one package of real processes needs to keep its time limits.
const coresPerTurn = 8

// awaitTurn waits until the machine has room for one more heavy package, as `go test ./...` would
// otherwise start them all at once. The turn is a file lock, shared by the tests of one checkout,
// and lasts until the file is closed or the process ends.
func awaitTurn() (*os.File, error) {
	root, err := findRoot()
	if err != nil {
		return nil, err
	}
	checkout := fnv.New64a()
	fmt.Fprint(checkout, os.Getuid(), root)
	for ; ; time.Sleep(100 * time.Millisecond) {
		for turn := range max(1, runtime.NumCPU()/coresPerTurn) {
			name := fmt.Sprintf("shapeshift-test-%x-%d.lock", checkout.Sum64(), turn)
			file, err := tryLock(filepath.Join(os.TempDir(), name))
			if !errors.Is(err, syscall.EWOULDBLOCK) {
				return file, err
			}
		}
	}
}

func tryLock(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
