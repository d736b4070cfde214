// Package host is the whole protocol of one node, as one state machine without goroutines or I/O. It makes no
// decisions of its own: it takes each input to the package that decides, and carries out what that returns.
//
// Its owner runs an event loop. In each iteration it collects inputs, reads the clocks and calls Advance, feeds the
// inputs in, and calls Flush (loop.go). The network, the log file and background work are reached through an Env,
// so the same code runs in production and in a seeded simulation.
//
// # A put
//
//  1. The event loop calls SubmitLate (client.go), which gives it to the coordinator of package txn. The router of
//     package route sends it to a node with a replica of its key. That is a message even if the node is this one: work
//     (loop.go) then takes it from the outbox, where for another node's message the event loop would call Receive.
//  2. Either way, deliver (receive.go) passes it to the dispatcher (dispatch.go), which admits it and finds the replica.
//  3. That replica's handler, from package serve, proposes it if this node leads, and otherwise forwards it.
//  4. localReplica.drain (replica.go) takes the replica's messages to the outbox, and its log to the next batch for
//     the disk. Flush ends by sending both off.
//  5. Acknowledgements schedule the replica (replicaset.go). Its flush finds the entry stable and applies it
//     (apply.go). The handler's reply (handler.go) is another message, which deliverReply (receive.go) passes
//     back to the router.
//  6. continueTransactions (loop.go) has the coordinator answer the client.
//
// A transaction across groups takes the same path to each group with a prepare. The coordinator answers once all
// have replied, and then sends each a resolve.
//
// # A switch
//
// The dispatcher and the handlers show each request to the controller (controller.go). When that chooses another
// layout, the host gives it to the leader's Steering, which proposes one step at a time. Each is applied like any
// entry, and then announced to the site's other nodes.
//
// # The rest
//
//   - Operators' orders are routed to a group's leader like requests (orders.go).
//   - Replicas come by split (apply.go) or snapshot (install.go), and go by merge or removal (reconfig.go).
//   - upkeep.go bounds what is stored, consistency.go compares replicas, and recovery.go replaces a lost majority.
//   - status.go and report.go answer questions, and change nothing.
//
// The scripts in testdata show all of these on a few hosts in memory.
//
// # Invariants
//
//   - No package calls the host, except to read. The host drains each one's output after calling it.
//   - Nothing about any group goes in or out until the node's rollback check is over.
//   - The store holds the effects of no entry that the log could still lose.
//   - After Env.Fail, nothing more is sent or persisted.
package host
