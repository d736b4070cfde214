# The JSON gateway: etcd's handlers, called in the process

`curl` and Python's `etcd3gw` could not connect: the client port spoke only gRPC. Only the chosen design was built.

| how a JSON request reaches the services | for | against |
| --- | --- | --- |
| One gRPC connection to the node itself, as etcd does | least code | Every caller has the node's certificate, which is root here. All share one connection's memory, so one slow reader has it closed for all. |
| A pipe, and a gRPC client, for each HTTP connection | all bounds on requests apply | A second HTTP/2 session for each `curl`. The gRPC client takes a whole answer at once, so a slow HTTP reader would hold it outside the budget. |
| **Calls in the process** (`etcdapi/local.go`) | The context is the HTTP client's, so Auth and the budget for answers see it. An answer stays counted until it is written. | Bodies need a bound of their own (`body.go`). The throttle that refuses gRPC calls by their headers does not apply, but HTTP/1.1 has one request at a time. |

Lock and Election run etcd's code over the same `localConn`. They first used etcd's `grpcproxy/adapter`, with wrappers to give back the memory of answers that are never sent.

The first two bytes tell HTTP/1 from HTTP/2. Over TLS `curl` would choose HTTP/2, which the gRPC server does not serve for JSON. Telling those apart by the first request's content type, as
cmux does, means answering the handshake for a server that has not been chosen. So ALPN prefers HTTP/1.1. The cost: a gRPC proxy that offers both, and obeys the result, must be told to offer `h2` alone.

etcd answers any web page (`Access-Control-Allow-Origin: *`). A browser cannot speak gRPC, so a port without TLS was safe from pages until now. Refusing `Origin` keeps it so, DNS rebinding included.

A get by JSON takes about 1 ms in each of five regions, where etcd's takes 83 to 240 ([etcd-leases.md](etcd-leases.md#figures)).
