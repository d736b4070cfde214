# gRPC through a proxy failed under TLS

**Fixed.** Through Traefik with an `https://` backend, `etcdctl put` got HTTP's 404. etcd serves it.

**Who found it.** A model testing real programs beside etcd.

**The cause.** The JSON gateway spoke only HTTP/1.1, so the client port chose that version for whoever offered both, as curl does. A proxy offers both too, and its gRPC calls then reached the gateway.

**The fix.** The port prefers HTTP/2, and its server passes each request that is not gRPC to the gateway (`rpc/web.go`). Such a request is admitted and counted like any call.

**What the fix broke.** A model testing it found that a light JSON client got an empty 429 beside a crowd, since one request was counted for more than a connection's least share.
And curl lost an error that came while it was sending, and got no `100 Continue`. Such a request now counts for less, a refusal has its text, and an error waits for the body (`rpc/web_test.go`).

**Considered.** Routing a connection by its first request would break a proxy that forwards both kinds on one.

**Tests.** `etcd.TestAProxyThatOffersBothVersionsOfHTTPCanForwardGRPC`. `TestTheGatewayIsTheSameAsEtcds` and `TestTheGatewayIsBounded` now run over both versions.
