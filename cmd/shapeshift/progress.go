package main

import (
	"fmt"
	"io"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
)

const progressInterval = 2 * time.Second

func showProgress(out io.Writer) backup.Progress {
	shown := time.Now()
	var first progress // of the stage
	return func(stage string, done, total backup.Size) {
		now := progress{stage, done, total, time.Now()}
		if stage != first.stage || done.Bytes < first.done.Bytes {
			first = now
		}
		if now.at.Sub(shown) >= progressInterval {
			shown = now.at
			fmt.Fprintln(out, now.since(first))
		}
	}
}

// progress is how far a stage of a backup or a restore had got at some time.
type progress struct {
	stage       string
	done, total backup.Size
	at          time.Time
}

// since describes p, with its rate since an earlier time. A resumed restore does not start from nothing.
func (p progress) since(first progress) string {
	line := fmt.Sprintf("%s: %v", p.stage, p.done)
	if p.total.Bytes == 0 || p.total.Bytes < p.done.Bytes {
		return line
	}
	line += fmt.Sprintf(" (%d%%)", 100*p.done.Bytes/p.total.Bytes)
	return line + timeLeft(p.done.Bytes-first.done.Bytes, p.total.Bytes-p.done.Bytes, p.at.Sub(first.at))
}

// timeLeft ends a line of progress, given the bytes that have been done in some time and those that are left.
func timeLeft(done, left int64, took time.Duration) string {
	if done <= 0 || took < time.Second {
		return ""
	}
	rate := float64(done) / took.Seconds()
	const longest = 1000 * time.Hour
	rest := time.Duration(min(float64(left)/rate, longest.Seconds())) * time.Second
	return fmt.Sprintf(", %.1f MB/s, about %v left", rate/1e6, rest)
}
