package etcdapi

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestALoginThatResumesNoWatchGetsEtcdsErrors(t *testing.T) {
	from := func(agent string) context.Context {
		return metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", agent))
	}
	timed, cancel := context.WithTimeout(from("grpc-go/1.80.0"), time.Hour)
	defer cancel()
	for cause, want := range map[error]error{kv.ErrUnavailable: rpctypes.ErrGRPCNoLeader, kv.ErrOverloaded: rpctypes.ErrGRPCRequestTooManyRequests} {
		for ctx, etcds := range map[context.Context]bool{timed: true, from("grpc-python/1.70.0"): true, from("grpc-go/1.80.0"): false} {
			if got := loginError(ctx, cause); (got == want) != etcds {
				t.Errorf("in %v, %v gave %v", ctx, cause, got)
			}
		}
	}
}
