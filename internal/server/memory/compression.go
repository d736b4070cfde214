package memory

import (
	"context"
	"errors"
	"io"
	"runtime"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
)

// inflatePatience bounds a request's wait to be inflated, which its client cannot end by leaving.
const inflatePatience = 10 * time.Second

func init() { // gRPC has one set of compressors for the whole process
	encoding.RegisterCompressor(inTurns{encoding.GetCompressor(gzip.Name), make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))})
}

// inTurns inflates only a few messages at once. gRPC bounds what each expands to, but a few kibibytes may become
// mebibytes, which no account has until they are decoded. A message has arrived whole before it takes a turn, so a
// slow client cannot hold one.
type inTurns struct {
	encoding.Compressor
	turns chan struct{}
}

// Decompress implements encoding.Compressor. gRPC closes the reader, which ends the turn.
func (c inTurns) Decompress(compressed io.Reader) (io.Reader, error) {
	select {
	case c.turns <- struct{}{}:
	case <-time.After(inflatePatience):
		return nil, errors.New("too many compressed requests; not applied")
	}
	inflated, err := c.Compressor.Decompress(compressed)
	if err != nil {
		<-c.turns
		return nil, err
	}
	return inflation{inflated.(io.ReadCloser), c.turns}, nil
}

type inflation struct {
	io.ReadCloser
	turns chan struct{}
}

func (i inflation) Close() error {
	<-i.turns
	return i.ReadCloser.Close()
}

// answerUncompressed keeps gRPC from compressing the response to a compressed request. It would free the response's
// buffer, and so its memory in the budget, and queue a copy that nothing counts.
func answerUncompressed(ctx context.Context) {
	if stream, ok := grpc.ServerTransportStreamFromContext(ctx).(interface{ RecvCompress() string }); ok && stream.RecvCompress() != "" {
		_ = grpc.SetSendCompressor(ctx, encoding.Identity) // which fails only if the stream has ended
	}
}
