package mvcc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAPacedFileKeepsAheadOfNewWrites(t *testing.T) {
	const chunk, chunks = 64 << 10, 128
	alone := time.Second * chunk * chunks / leastPace
	for name, test := range map[string]struct {
		meanwhile func(*pacer)
		want      time.Duration
	}{
		"an idle store":  {func(*pacer) {}, alone},
		"a busy one":     {func(p *pacer) { p.filled.Add(chunk / paceFactor / 2) }, alone / 2},
		"a flooded one":  {func(p *pacer) { p.filled.Add(chunk / paceFactor) }, 0},
		"a flush behind": {func(p *pacer) { p.flushed.Store(-mostUnflushed - 1) }, 0},
		"someone waited": {func(p *pacer) { p.hurry() }, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			plain, err := vfs.NewMem().Create("1.blob", "")
			must(t, err)
			p, began := new(pacer), time.Now()
			file := p.pace(plain)
			for range chunks {
				_, err := file.Write(make([]byte, chunk))
				must(t, err)
				test.meanwhile(p)
			}
			if took := time.Since(began); (took - test.want).Abs() > 2*paceStep {
				t.Errorf("%s: took %v, want %v", name, took, test.want)
			}
		})
	}
}

// Only strings tie the pacer to Pebble's kinds of writing.
func TestAFlushOfValuesIsPaced(t *testing.T) {
	fs := &categories{FS: vfs.NewMem()}
	s := openSmall(t, fs)
	fill(t, s, "k", 1, 1, 2*separateBytes)
	must(t, s.Flush())
	if !fs.paced {
		t.Error("no file was of a kind that is paced")
	}
}

type categories struct {
	vfs.FS
	paced bool
}

func (c *categories) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.paced = c.paced || paces(category)
	return c.FS.Create(name, category)
}
