package memory

import (
	"bytes"
	"compress/gzip"
	"io"
	"runtime"
	"testing"
	"time"

	"google.golang.org/grpc/encoding"
)

func TestOnlyAFewRequestsAreInflatedAtOnce(t *testing.T) {
	var message bytes.Buffer
	if err := gzip.NewWriter(&message).Close(); err != nil {
		t.Fatal(err)
	}
	compressor, turns := encoding.GetCompressor("gzip"), max(runtime.GOMAXPROCS(0)/2, 1)
	opened := make(chan io.Closer)
	for range turns + 1 {
		if _, err := compressor.Decompress(bytes.NewReader([]byte("this must keep no turn"))); err == nil {
			t.Fatal("plain text was inflated")
		}
	}
	for range turns + 1 {
		go func() {
			r, err := compressor.Decompress(bytes.NewReader(message.Bytes()))
			if err != nil {
				t.Error(err)
				r = io.NopCloser(nil)
			}
			opened <- r.(io.Closer)
		}()
	}
	for range turns - 1 {
		defer (<-opened).Close()
	}
	last := <-opened
	select {
	case <-opened:
		t.Fatalf("over %d were inflated at once", turns)
	case <-time.After(100 * time.Millisecond):
	}
	last.Close()
	(<-opened).Close()
}
