package memory

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip" // requests may be compressed; gRPC bounds what they expand to
)

// answerUncompressed keeps gRPC from compressing the response to a compressed request. It would free the response's
// buffer, and so its memory in the budget, and queue a copy that nothing counts.
func answerUncompressed(ctx context.Context) {
	if stream, ok := grpc.ServerTransportStreamFromContext(ctx).(interface{ RecvCompress() string }); ok && stream.RecvCompress() != "" {
		_ = grpc.SetSendCompressor(ctx, encoding.Identity) // which fails only if the stream has ended
	}
}
