// Package logging is a node's log. Nothing that logs ever waits for the reader: lines go through a bounded queue, and
// those that find it full are dropped and counted.
package logging

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedBytes is about 20,000 lines. The queue may exceed it by one write, and as much again may be on its way out.
	maxQueuedBytes = 4 << 20
	// flushTimeout is how long a process that is about to exit waits for the reader.
	flushTimeout = time.Second
)

// A Log is a logger and the queue behind it. It is safe for concurrent use.
type Log struct {
	*slog.Logger
	out     io.Writer
	dropped atomic.Int64

	mu         sync.Mutex
	lines      []string
	bytes      int
	unreported int           // lines that were dropped, which the log has yet to say
	drained    chan struct{} // closed when the goroutine that writes ends; nil while there is none
}

// New returns a log that writes to out, given the values of --log-level and --log-format.
func New(out io.Writer, levelName, format string) (*Log, error) {
	var level slog.Level
	if strings.EqualFold(levelName, "warning") {
		level = slog.LevelWarn
	} else if level.UnmarshalText([]byte(levelName)) != nil {
		return nil, fmt.Errorf("unknown --log-level %q; use debug, info, warn or error", levelName)
	}
	l, options := &Log{out: out}, &slog.HandlerOptions{Level: level}
	switch strings.ToLower(format) {
	case "text":
		l.Logger = slog.New(slog.NewTextHandler(l, options))
	case "json":
		l.Logger = slog.New(slog.NewJSONHandler(l, options))
	default:
		return nil, fmt.Errorf("unknown --log-format %q; use text or json", format)
	}
	return l, nil
}

// Write queues p whole, or drops it whole. It never blocks or fails.
func (l *Log) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bytes >= maxQueuedBytes {
		l.unreported++
		l.dropped.Add(1)
		return len(p), nil
	}
	l.lines, l.bytes = append(l.lines, string(p)), l.bytes+len(p)
	if l.drained == nil {
		l.drained = make(chan struct{})
		go l.drain()
	}
	return len(p), nil
}

func (l *Log) drain() {
	for {
		lines, dropped := l.take()
		if len(lines) == 0 {
			return
		}
		if dropped > 0 {
			l.Error("log lines were dropped, because the log's reader did not keep up", "lines", dropped)
		}
		// One write for each, so that lines stay whole in a pipe that other processes share.
		for _, line := range lines {
			if _, err := io.WriteString(l.out, line); err != nil {
				l.dropped.Add(1)
			}
		}
	}
}

// take empties the queue. If it returns no line, the caller must stop draining.
func (l *Log) take() (lines []string, dropped int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lines, dropped = l.lines, l.unreported
	l.lines, l.bytes, l.unreported = nil, 0, 0
	if len(lines) == 0 {
		close(l.drained)
		l.drained = nil
	}
	return lines, dropped
}

// Flush waits until the queue has been written out, or for flushTimeout.
func (l *Log) Flush() {
	l.mu.Lock()
	drained := l.drained
	l.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(flushTimeout):
	}
}

// Dropped returns how many lines have found the queue full, or could not be written.
func (l *Log) Dropped() int64 { return l.dropped.Load() }
