// Package run runs the tool calls of a workflow's attempt, from its beginning to its seal.
//
// It holds nothing that cannot be rebuilt. For each attempt it keeps the calls of
// the present run, and the facts from which their answers follow: the committed
// values of records, the results of opaque reads, and the pending calls. One rule
// makes it safe for facts to change, or for a client to answer calls by itself:
// a run is sealed only if every answer it was given follows from the facts in
// the seal, and txn commits it only if those facts are still true.
//
// A gateway has one [Runner], whose Begin returns an [Attempt]. A run of that attempt then passes through these files:
//
//	call.go     Accept binds a call to its tool, and Answer answers it
//	facts.go    fetches what an answer needs, from the leader or from a service
//	answer.go   derives each answer from the facts, both at first and in the review
//	commit.go   Commit reviews the run, and returns a repair or builds the seal
//	ending.go   has the phases between the end of the run and its decision
//	fence.go    lists what a run may do with a value that is not committed yet
//
// The methods here block and start no goroutine, so a simulator can run them as coroutines.
// This package does not import package gateway. All that it needs of a gateway is in [Config].
package run
