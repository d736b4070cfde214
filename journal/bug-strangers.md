# Connections with no certificate could stop a node

**Fixed.** Each port now has a bound on its connections, and a tighter one on those that have not identified themselves.

## How it showed

- Idle TCP connections to the client or admin port took all of a node's open files. At its next flush it stopped with
  `check its disk ... too many open files`. TLS made no difference.
- 19,000 connections that each sent most of a TLS hello took a node to 3,560 MiB, of a limit of 1,600.
- One silent connection made a stop take 12 s and fail, and kept a node that had failed from exiting for up to two minutes.
- The peer port had a bound, but strangers could hold all of its places.

## The cause

Two of the listeners accepted without bound, the third never made room, and gRPC's `Stop` waits for every handshake.

## The fix

All three listen through `socket.Limit`. Each has a share of the files that the store leaves (`node/places.go`). A connection is a
stranger until its TLS handshake is over or, without TLS, until its first request. Strangers are limited in number, in the bytes that
are read from each, and in how many from a crowded address are worked on at once. They are closed with their listener.

When a port is full, a new connection takes the place of a stranger that has had a second. Failing that, it takes the place of one
from a less deserving address: an address that has been identified before comes first, then one with few strangers,
none of which has failed to identify itself.
An identified connection is never closed for another.

## The tests

`test/operating/strangers_test.go` besieges all three ports of a real node, with and without TLS, while it writes and while 300
clients 150 ms away, an operator and a peer connect. It also has the memory and the stop. `socket/limit_test.go` has the order of closing.

## What it cost

- A node takes at most 14,336 clients' connections with 65,536 open files, and about a fifth of the limit when that is lower.
- A client has 5 s for its handshake, where it had 120, and a request's headers may be 16 KiB.
- Without TLS, a connection that has never made a request may be closed once its port is full, or has 1,024 such (8,192 on the client port).
  Those 8,192 can take 700 MiB, if each sends half of a request.
- Strangers who share an address with real clients still slow their connecting. Up to 1,024 and the kernel's backlog, that is by a few
  seconds. With more, the kernel drops attempts of both alike. Only a filter in front of the node can help there, or against a flood of packets.

## What was rejected

- Always closing the oldest stranger. Strangers that come straight back turn the whole table over in less than a distant client's round trip.
- Closing those of the address that has most. That is the address of a few hundred real clients which start together.
- A fixed second of grace. Real handshakes that queued for the processor behind those of strangers were closed half done.
- Only 1,024 strangers on the client port without TLS. 2,500 idle etcd clients were closed and came back without end, which took
  a quarter of a core and failed a first put. The bound protected little there: one request ends it, and an idle connection takes 30 KiB either way.
- Trusting a connection when its certificate is verified. Go's TLS does that before the other side has proved that it holds the key.
