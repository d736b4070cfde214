package logging

import (
	"bufio"
	"encoding/json"
	"io"
	"strings"
	"testing"
)

func TestAStalledReaderHoldsUpNobodyAndIsToldWhatItMissed(t *testing.T) {
	reader, writer := io.Pipe()
	log, err := New(writer, "WARNING", "JSON")
	if err != nil {
		t.Fatal(err)
	}
	const logged = 3 * maxQueuedBytes >> 10
	for i := range logged {
		log.Warn(strings.Repeat("x", 1<<10), "n", i+1)
	}
	log.Flush() // must return, though nothing has been read
	if log.Dropped() < logged/3 {
		t.Fatalf("only %d of %d lines were dropped, so the queue has no bound", log.Dropped(), logged)
	}
	var read, missed, last int
	for lines := bufio.NewScanner(reader); read+missed < logged && lines.Scan(); {
		var line struct{ N, Lines int }
		if err := json.Unmarshal(lines.Bytes(), &line); err != nil {
			t.Fatal(err)
		}
		if missed += line.Lines; line.Lines > 0 {
			continue
		}
		if line.N <= last {
			t.Fatalf("line %d follows line %d", line.N, last)
		}
		read, last = read+1, line.N
	}
	if read+missed != logged || int64(missed) != log.Dropped() {
		t.Errorf("of %d lines, %d were read, %d reported and %d counted as dropped", logged, read, missed, log.Dropped())
	}
}
