package etcdapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
)

// This file bounds the gateway's requests before they are decoded.
const (
	// bodyTimeout is how long a client has for a request's headers, and then for its body unless that is a stream.
	bodyTimeout = 30 * time.Second
	// freeBodyBytes of each request need no share of the gateway's memory. The limit on connections bounds them.
	freeBodyBytes = 8 << 10
	// streamedBytes bounds each request in a stream: two of the longest keys, and room to spare.
	streamedBytes = 64 << 10
	// An object may be three bytes of JSON, and takes about objectBytes once it is decoded.
	objectBytes = 256
)

// largestBody allows for base64, and for the names of the fields.
func (o Options) largestBody() int { return 2 * o.largestMessage() }

// A requestBody is the whole body of a call that takes one request.
type requestBody struct {
	bytes.Buffer
	gateway          *Gateway
	objects, charged int
}

func (b *requestBody) fill(w http.ResponseWriter, r *http.Request) error {
	deadlines := http.NewResponseController(w)
	_ = deadlines.SetReadDeadline(time.Now().Add(bodyTimeout)) // if the connection has failed, so will the read
	for {
		before := b.Len()
		_, err := io.CopyN(b, r.Body, freeBodyBytes)
		b.objects += bytes.Count(b.Bytes()[before:], []byte("{"))
		owed := max(b.Len()+b.objects*objectBytes-freeBodyBytes, 0) - b.charged
		switch {
		case b.Len() > b.gateway.opts.largestBody():
			return rpctypes.ErrGRPCRequestTooLarge
		case b.objects > 2*b.gateway.opts.maxTree()+1: // an operation has two
			return rpctypes.ErrGRPCTooManyOps
		case !b.gateway.bodies.TryAcquire(int64(owed)):
			return b.gateway.opts.refuse(admission.Memory)
		}
		if b.charged += owed; errors.Is(err, io.EOF) {
			return deadlines.SetReadDeadline(time.Time{})
		} else if err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
	}
}

func (b *requestBody) release()     { b.gateway.bodies.Release(int64(b.charged)) }
func (b *requestBody) Close() error { return nil }

// A requestStream is a body that has any number of requests.
type requestStream struct {
	io.ReadCloser
	left int // for the one that is being decoded
}

func (s *requestStream) Read(p []byte) (int, error) {
	if s.left == 0 {
		return 0, rpctypes.ErrGRPCRequestTooLarge
	}
	n, err := s.ReadCloser.Read(p[:min(len(p), s.left)])
	s.left -= n
	return n, err
}

// boundedJSON gives each request of a requestStream its allowance.
type boundedJSON struct{ runtime.Marshaler }

func (m boundedJSON) NewDecoder(body io.Reader) runtime.Decoder {
	decoder := m.Marshaler.NewDecoder(body)
	return runtime.DecoderFunc(func(request any) error {
		if stream, ok := body.(*requestStream); ok {
			stream.left = streamedBytes
		}
		return decoder.Decode(request)
	})
}
