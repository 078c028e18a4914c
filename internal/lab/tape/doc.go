// Package tape times the replicas' applying thread on what a live cluster gives it.
//
// A [Recorder] in each replica writes the log's entries and the gateways' queries to a file. [Play] feeds the leader's file
// to the real state machine and store, and counts the CPU time of that one thread. A build that decides differently
// needs a tape of its own, since the gateways' commands answer the replies that they got.
// [Scale] makes a tape with a higher rate, a full lane or a backlog, and [Offer] gives such a load to live replicas.
package tape
