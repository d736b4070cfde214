# gRPC through a proxy fails under TLS

**Not fixed.** Through Traefik with an `https://` backend, `etcdctl put` gets HTTP's 404. etcd serves it.

**Who found it.** A model testing real programs beside etcd.

**The cause.** The JSON gateway speaks only HTTP/1.1, so the client port chooses that version for whoever offers both, as curl does. A proxy offers both too, and its gRPC calls then reach the gateway.

**Considered.** Choosing HTTP/2 would break curl and Go's client. Routing a connection by its first request would break a proxy that forwards both kinds on one.

**Untried.** The server in `network/rpc` could pass the streams that are not gRPC to the gateway, under the same bounds on memory.

**Test.** `etcd.TestAProxyThatOffersBothVersionsOfHTTPCanForwardGRPC`, marked.
