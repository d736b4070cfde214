# One client takes a node past its memory limit

**Open.** There are three ways, each open to any client with a certificate. The tests stop at about 2,500 MiB on a limit of 1,600, which is not the most.

| how | the cause | a fix, not tried | test, in `test/limits` |
| --- | --- | --- | --- |
| 1,200 `RangeStream`s with a long range end, or health `Watch`es with a long name. A connection could hold 16 GB. | Streams skip the gate (`memory/request.go` wraps only methods), and keep their request. | Receive through the gate, cut the bounds to 8 KiB + 1, and drop unknown fields. Keep only whether a `Watch`'s name is empty. Set `grpc.MaxHeaderListSize`. | `TestOpenStreamsStayWithinMemory` |
| Some dozens of `Txn`s of a million empty comparisons, 2 MB each. Others stall for 3 s. | Operations are counted only after decoding. | Count them on the wire, in the codec's `Unmarshal`. | `TestATxnOfTooManyOperationsIsRefusedCheaply` |
| 8,000 puts of 60 KB on each of five connections. Others stall for 3 to 4 s. | Each connection may have 8,192 streams with 64 KiB received, and nothing bounds the sum. | Count a node's open streams in the tap handle. Above about 8,192, refuse those of the connections that hold most. | `TestPutsOnFiveConnectionsStayWithinMemory` |

[Range deletes](bug-range-delete-memory.md) are a fourth way.
