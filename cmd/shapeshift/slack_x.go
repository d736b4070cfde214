package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

func init() {
	if len(os.Args) < 2 || os.Args[1] != "node" || !strings.HasSuffix(os.Args[0], "s") {
		return
	}
	es, _ := os.ReadDir("/proc/self/task")
	least := 1 << 30
	for _, e := range es {
		if n, _ := strconv.Atoi(e.Name()); n != os.Getpid() {
			least = min(least, n)
		}
	}
	os.WriteFile(fmt.Sprintf("/proc/%d/timerslack_ns", least), []byte("2000000"), 0)
}
