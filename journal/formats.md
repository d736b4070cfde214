# Formats that can gain a field

**Summary.** Fields on the wire and on disk were identified by position, so adding one meant stopping every node. We could move to
generated protobuf, or give numbered tags to our own codec, in which each type lists its fields once. We tagged the codec, and gave it
protobuf's wire format. Packets grew by 4 to 31 bytes and take no more allocations. Google's protobuf took 1.3 to 2.3 times as long.
A faster generator beat us two to five times, but that leaves out converting its types to ours, and it made 4,019 lines for 11 messages.

## The problem

A `Code` method listed a type's fields in order, and the bytes held only their values. That was small and quick, and an encoder could
not disagree with its decoder. But the wire format had reached version 6 and the data format 3, each time by a flag day. A store that
runs for years needs rolling upgrades.

## The options

One encoding and one decoding of a packet, in ns. Each figure is the least of several runs on a machine that was busy with other work, so
trust the ratios only roughly. `go test ./internal/protocol/wire -bench Packet` repeats the second row, and commit e5a5582 has the last two.

| | an ack | an append | a get | a put | a reply |
| --- | --- | --- | --- | --- | --- |
| by position, as it was | 856 | 815 | 1,017 | 1,360 | 1,300 |
| **tagged** | 996 | 1,364 | 1,689 | 2,816 | 1,692 |
| `google.golang.org/protobuf` | 1,259 | 2,738 | 2,837 | 4,528 | 3,849 |
| `vtprotobuf`, with aliased input | 313 | 605 | 414 | 583 | 840 |
| bytes, by position | 55 | 1,124 | 76 | 1,097 | 1,115 |
| bytes, tagged | 59 | 1,155 | 85 | 1,127 | 1,124 |

The two rows for protobuf are of generated types alone. The protocol would either use those everywhere, and lose its own types
(`keys.Set`, `plan.Nodes`, `kv.Revision`) and the checks made while decoding, or convert at the edge, which is a second list of every
field and more allocations. Neither conversion was built.

## The choice

Tags cost up to 1.5 µs for a put's packet, against about 200 µs of CPU for an operation in all, so speed did not decide it. What did is that a type
still lists its fields once, beside its definition, and that building needs no generator. Using protobuf's own wire format keeps the other road
open: generated code could read these bytes, and `protoc --decode_raw` shows them today.

Nested values are protobuf groups and not length-prefixed messages. A length must be known before its contents are written, which takes
either a pass to size them or a copy.

## What it does not do

- A node skips a field that it does not know, and so drops it from whatever it passes on.
- An unknown message is dropped, as any message may be. An unknown command in the log stops the node, since skipping it would let replicas diverge.
  So a new command must not be used until every node knows it, and nothing yet tells a leader when that is so.
- Input that is cut off between two fields now decodes. Everything that stores or carries an encoding records its length.
