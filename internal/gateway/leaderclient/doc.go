// Package leaderclient is a gateway's batched connection to the leader.
//
// A gateway's commands enter the log in the order they were submitted. On each
// new connection the unanswered ones are sent again in that order, before any
// new one; which those are is settled before the connection delivers any reply.
// A leader that has more replies than it can hold sends those that fit, and ends the connection.
// So a command may be applied more than once. Heartbeat batches and grants are outside this
// order: they have a connection of their own, and never queue behind data. Watches are sent again last, and slowly.
//
// It owns the connections to the replicas and the commands that have no reply yet, and finds the new leader after
// a failover. Package node makes it, and packages gateway and relay send through it.
package leaderclient
