package operating_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func peakMiB(t *testing.T, p *process) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.command.Process.Pid))
	if err != nil && runtime.GOOS != "linux" {
		t.Skip("this system does not report a process's memory:", err)
	}
	must(t, err)
	kib, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)[1]))
	must(t, err)
	return kib >> 10
}

// Every recorded deletion stays in memory, with both its bounds, until it is collected, and is loaded again at each start.
func TestRangeDeletesStayWithinTheMemoryLimit(t *testing.T) {
	labtest.UnderLoad(t)
	const limitMiB = 1088
	data, flags := filepath.Join(t.TempDir(), "data"), []string{"--cache-mib", "64", "--memory-mib", fmt.Sprint(limitMiB)}
	p := start(t, data, flags...).serving()
	c := dial(t, p.client, nil)
	commit := func(ops []clientv3.Op) {
		for {
			_, err := c.Txn(t.Context()).Then(ops...).Commit()
			if !errors.Is(err, rpctypes.ErrTooManyRequests) {
				must(t, err)
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	padding, began, rounds := strings.Repeat("x", 8180), time.Now(), 0
	for ; time.Since(began) < 90*time.Second && peakMiB(t, p) < limitMiB*5/4; rounds++ {
		var puts, deletes []clientv3.Op
		for i := range 64 {
			key := fmt.Sprintf("%06d/%02d/%s", rounds, i, padding)
			puts = append(puts, clientv3.OpPut(key+"a", ""), clientv3.OpPut(key+"b", ""))
			deletes = append(deletes, clientv3.OpDelete(key+"a", clientv3.WithRange(key+"z")))
		}
		commit(puts)
		commit(deletes)
	}
	if peak := peakMiB(t, p); peak > limitMiB {
		t.Errorf("after %d deletes in %v, with no key left, the node has taken %d MiB of its %d",
			rounds*64, time.Since(began).Round(time.Second), peak, limitMiB)
	}
	p.end(syscall.SIGKILL)
	p = start(t, data, flags...).serving()
	if peak := peakMiB(t, p); peak > limitMiB {
		t.Errorf("it takes %d MiB just to start again", peak)
	}
}
