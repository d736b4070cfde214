package backup

import (
	"cmp"
	"container/heap"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
)

// revisions is a list of different revisions, or of their ranks, in ascending order.
type revisions []int64

// MarshalText writes the gaps between them, which are far shorter than they are.
func (list revisions) MarshalText() ([]byte, error) {
	var gaps []byte
	var last int64
	for _, revision := range list {
		gaps, last = binary.AppendUvarint(gaps, uint64(revision-last)), revision
	}
	return base64.StdEncoding.AppendEncode(nil, gaps), nil
}

// UnmarshalText reads what MarshalText wrote.
func (list *revisions) UnmarshalText(text []byte) error {
	gaps, err := base64.StdEncoding.AppendDecode(nil, text)
	*list = nil
	for last := int64(0); err == nil && len(gaps) > 0; {
		gap, length := binary.Uvarint(gaps)
		if length <= 0 {
			return errors.New("that is not a list of revisions")
		}
		last, gaps = last+int64(gap), gaps[length:]
		*list = append(*list, last)
	}
	return err
}

const (
	rankBytes = 8
	// A ranking's buffers take about rankingMemory in all, and each holds at least leastBuffered revisions.
	rankingMemory = 32 << 20
	leastBuffered = 64
)

// A ranking numbers the revisions of all the pages of a restore, from 1, in ascending order. Equal revisions get the same
// rank. The ranks depend on nothing but the revisions, so a restore that resumes gets the same.
//
// It is a merge sort on disk. Each page's revisions are a sorted run in a temporary file, and one merge of all the runs
// replaces each revision with its rank, in place.
type ranking struct {
	file    *os.File
	runs    map[int]run // by page
	size    int64       // of the file
	highest int64       // the highest rank, once merge has returned
}

// A run is the part of a ranking's file from one offset up to another.
type run struct{ start, end int64 }

func newRanking() (*ranking, error) {
	file, err := os.CreateTemp("", "shapeshift-ranks-")
	if err != nil {
		return nil, explainRanking(err)
	}
	_ = os.Remove(file.Name()) // so that it goes with the process, however that ends
	return &ranking{file: file, runs: make(map[int]run)}, nil
}

func explainRanking(err error) error {
	if err == nil {
		return nil
	}
	return final{fmt.Errorf("sorting the revisions takes up to %d bytes a key in $TMPDIR: %w", 2*rankBytes, err)}
}

func (rk *ranking) close() {
	if rk != nil {
		_ = rk.file.Close() // nothing in it is needed again
	}
}

// add takes in the revisions of the nth page.
func (rk *ranking) add(nth int, list revisions) error {
	data := make([]byte, 0, rankBytes*len(list))
	for _, revision := range list {
		data = binary.LittleEndian.AppendUint64(data, uint64(revision))
	}
	added := run{rk.size, rk.size + int64(len(data))}
	rk.runs[nth], rk.size = added, added.end
	_, err := rk.file.WriteAt(data, added.start)
	return explainRanking(err)
}

// of returns the ranks of the nth page's revisions, once merge has returned. Several goroutines may call it.
func (rk *ranking) of(nth int) (revisions, error) {
	data := make([]byte, rk.runs[nth].end-rk.runs[nth].start)
	_, err := rk.file.ReadAt(data, rk.runs[nth].start)
	ranks := make(revisions, len(data)/rankBytes)
	for i := range ranks {
		ranks[i] = int64(binary.LittleEndian.Uint64(data[i*rankBytes:]))
	}
	return ranks, explainRanking(err)
}

// merge ranks all that has been added, with buffers of about so many bytes in all.
func (rk *ranking) merge(ctx context.Context, memory int) error {
	buffered := int64(rankBytes * max(memory/rankBytes/max(len(rk.runs), 1), leastBuffered))
	var open cursors
	for _, r := range rk.runs {
		c := &cursor{run: r, buffer: make([]byte, 0, min(buffered, r.end-r.start))}
		if err := c.turnOver(rk.file); err != nil {
			return err
		}
		if len(c.buffer) > 0 {
			open = append(open, c)
		}
	}
	heap.Init(&open)
	for last := int64(0); len(open) > 0; {
		c := open[0]
		if rk.highest == 0 || c.revision != last {
			rk.highest, last = rk.highest+1, c.revision
		}
		binary.LittleEndian.PutUint64(c.buffer[c.at:], uint64(rk.highest))
		c.at += rankBytes
		if c.at < len(c.buffer) {
			c.revision = int64(binary.LittleEndian.Uint64(c.buffer[c.at:]))
		} else if err := cmp.Or(ctx.Err(), c.turnOver(rk.file)); err != nil {
			return err
		}
		if len(c.buffer) == 0 {
			heap.Pop(&open)
		} else {
			heap.Fix(&open, 0)
		}
	}
	return nil
}

// A cursor is a merge's place in one run.
type cursor struct {
	run             // what is left of it, from the start of the buffer on
	buffer   []byte // which has ranks before at, and revisions from there on
	at       int
	revision int64 // the one at that place
}

// turnOver writes the buffer back, and reads the next part of the run. The buffer is empty if there is none.
func (c *cursor) turnOver(file *os.File) error {
	_, writeErr := file.WriteAt(c.buffer, c.start)
	c.start += int64(len(c.buffer))
	c.buffer, c.at = c.buffer[:min(int64(cap(c.buffer)), c.end-c.start)], 0
	_, readErr := file.ReadAt(c.buffer, c.start)
	if len(c.buffer) > 0 {
		c.revision = int64(binary.LittleEndian.Uint64(c.buffer))
	}
	return explainRanking(cmp.Or(writeErr, readErr))
}

// cursors is a heap, with the least revision on top.
type cursors []*cursor

func (h cursors) Len() int           { return len(h) }
func (h cursors) Less(i, j int) bool { return h[i].revision < h[j].revision }
func (h cursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)        { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
