package memory

import (
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// A gRPC handler is done once it has returned its response, but the memory is not: gRPC queues the encoded
// bytes, without limit, for as long as the client does not read. The only sign that they have gone is that
// their buffer is freed. So each response is encoded into a buffer that releases its memory.

// Attach passes an allocation to the response that it is for, which must then be sent.
func (h *Allocation) Attach(response proto.Message) {
	switch {
	case h == nil:
	case h.conn == &h.budget.stranger: // nothing would release it if its connection were closed
		h.Release()
	default:
		h.budget.attached.Store(response, h)
	}
}

// Codec returns the codec that a server with a Gate needs.
func Codec() encoding.CodecV2 { return codec{encoding.GetCodecV2(protocodec.Name)} }

// A codec is gRPC's usual one, but for what a passage gives it in place of a message.
type codec struct{ encoding.CodecV2 }

// An incoming is a request that is to be decoded only if it passes its service's screen.
type incoming struct {
	request proto.Message
	screen  func(request any, encoded []byte) error

	bytes   int
	refusal error // not returned to gRPC, which would make it Internal
}

func (c codec) Unmarshal(data mem.BufferSlice, v any) error {
	in, ok := v.(*incoming)
	if !ok {
		return c.CodecV2.Unmarshal(data, v)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	in.bytes = buffer.Len()
	if in.refusal = in.screen(in.request, buffer.ReadOnlyData()); in.refusal != nil {
		return nil
	}
	return proto.Unmarshal(buffer.ReadOnlyData(), in.request)
}

const (
	// gRPC does not free a buffer that is smaller than leastBuffer.
	leastBuffer = 1<<10 + 1
	// Its pool rounds anything over smallBuffer up to a mebibyte.
	smallBuffer = 32 << 10
)

// leastBuffers is for most responses. gRPC's pool would clear four times as much for each.
var leastBuffers = mem.NewTieredBufferPool(leastBuffer)

// An outgoing is a response on its way. As a pool of buffers, it releases its memory when it gets one back.
type outgoing struct {
	mem.BufferPool
	response   proto.Message
	passage    *passage
	allocation *Allocation // nil if it has none

	// Guarded by the account's lock.
	unsent bool
	bytes  int
}

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	out, ok := v.(*outgoing)
	if !ok {
		return c.CodecV2.Marshal(v)
	}
	response := out.response
	out.response = nil
	size := proto.Size(response)
	switch {
	case size <= leastBuffer:
		out.BufferPool = leastBuffers
	case size <= smallBuffer, size <= 1<<20 && out.allocation != nil:
		out.BufferPool = mem.DefaultBufferPool()
	default: // a buffer that is kept for reuse is counted nowhere, so a large one is not
		out.BufferPool = mem.NopBufferPool{}
	}
	buffer := out.Get(max(size, leastBuffer))
	*buffer = (*buffer)[:size]
	if _, err := (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend((*buffer)[:0], response); err != nil {
		out.release()
		return nil, err
	}
	out.allocation.Ready(cap(*buffer))
	out.passage.queued(out, cap(*buffer))
	return mem.BufferSlice{mem.NewBuffer(buffer, out)}, nil
}

func (out *outgoing) Put(buffer *[]byte) {
	out.BufferPool.Put(buffer)
	out.release()
}

// release may be repeated.
func (out *outgoing) release() {
	out.allocation.Release()
	out.passage.sent(out)
}
