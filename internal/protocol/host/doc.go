// Package host is the whole protocol of one node, as one state machine without goroutines or I/O. It is made of
//
//   - a node.Node, with all that belongs to no group: heartbeats, leases, the membership and the controller;
//   - a shard.Shard, with the replicas;
//   - the coordinator and the router, which take the requests of clients and operators to a replica on any node.
//
// The host makes no decisions of its own. It takes each input to its part, calls the parts in order, and carries out
// what the shard asks of the others (link.go).
//
// Its owner runs an event loop. In each iteration it collects inputs, reads the clocks and calls Advance, feeds the
// inputs in, and calls Flush (loop.go). The network, the log file and background work are reached through an Env,
// so the same code runs in production and in a seeded simulation.
//
// On a busy node, Flush has Env.Fork run the replicas on several threads, and the coordinator beside them (beside.go).
//
// # A put
//
//  1. The event loop calls SubmitLate (client.go), which gives it to the coordinator of package txn. The router of
//     package route sends it to a node with a replica of its key. That is a message even if the node is this one: work
//     (loop.go) then takes it from the outbox, where for another node's message the event loop would call Receive.
//  2. Either way, deliver (receive.go) passes it to the shard, which has it logged and applied. Package shard has
//     those steps. Each Flush ends by sending off what they have left for the disk and the network.
//  3. The reply is another message, which deliverReply (receive.go) passes back to the router.
//  4. continueTransactions (loop.go) has the coordinator answer the client.
//
// A transaction across groups takes the same path to each group with a prepare. The coordinator answers once all
// have replied, and then sends each a resolve.
//
// # A switch
//
// The shard counts each request for the controller. When that chooses another layout, drainController (controller.go)
// has the shard give it to the leader's Steering, which proposes one step at a time. Each is applied like any
// entry, and then announced to the site's other nodes.
//
// # The rest
//
//   - Operators' orders are routed to a group's leader like requests (orders.go).
//   - disk.go ends the checks for an old disk, and recovery.go takes the steps that replace a lost majority.
//   - status.go answers questions, and changes nothing.
//
// The scripts in testdata show all of these on a few hosts in memory. They test packages node and shard too.
//
// # Invariants
//
//   - No package calls the host, except to read, or through shard.Host. All else is left in outputs, which it drains.
//   - Nothing about any group goes in or out until the node's rollback check is over.
//   - The store holds the effects of no entry that the log could still lose.
//   - After Env.Fail, nothing more is sent or persisted.
package host
