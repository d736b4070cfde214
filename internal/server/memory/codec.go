package memory

import (
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// A gRPC handler is done once it has returned its response, but the memory is not: gRPC queues the encoded
// bytes, without limit, for as long as the client does not read. The only sign that they have gone is that
// their buffer is freed. So the responses that have an allocation are encoded into a buffer that releases it.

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

// Codec returns gRPC's usual codec, but for the responses that have an allocation attached.
func (b *Budget) Codec() encoding.CodecV2 { return codec{encoding.GetCodecV2(protocodec.Name), b} }

type codec struct {
	encoding.CodecV2
	budget *Budget
}

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	attached, found := c.budget.attached.LoadAndDelete(v)
	if !found {
		return c.CodecV2.Marshal(v)
	}
	h, response := attached.(*Allocation), v.(proto.Message)
	size := proto.Size(response)
	buffer := h.buffers(size).Get(size)
	_, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*buffer)[:0], response)
	if err != nil || mem.IsBelowBufferPoolingThreshold(cap(*buffer)) { // gRPC does not free so small a buffer
		h.Release()
	}
	if err != nil {
		return nil, err
	}
	h.Ready(cap(*buffer))
	return mem.BufferSlice{mem.NewBuffer(buffer, releasing{h.buffers(size), h})}, nil
}

// buffers returns where to get a buffer. One that is kept for reuse is counted nowhere, so a large one is not.
func (*Allocation) buffers(size int) mem.BufferPool {
	if size > 1<<20 {
		return mem.NopBufferPool{}
	}
	return mem.DefaultBufferPool()
}

// releasing is a pool of buffers that releases an allocation when it gets one back.
type releasing struct {
	mem.BufferPool
	allocation *Allocation
}

func (r releasing) Put(buffer *[]byte) {
	r.BufferPool.Put(buffer)
	r.allocation.Release()
}
