// Package faulttest runs a whole cluster under seeded faults, with its real goroutines, on a fake clock.
//
// The simulator (package sim) replays a seed exactly, but to do so it stands in for all the code that has
// goroutines. This package covers that code: the replica's server, the leader client, the API server, the relay
// pool, the router and the copiers of added homes, the HTTP driver and the Go SDK. It starts them as `sluice serve`
// does, through package node, inside one [testing/synctest] bubble. Only the network (network.go, conn.go) and the
// disks (disk.go) are stand-ins. The workers, the services and the checker are those of the bench: packages load,
// stub and check.
//
// A seed draws the cluster, the workload (plan.go) and the faults (faults.go). It does not decide how Go schedules
// goroutines, so a failure may take several runs of its seed to show again. A failed run therefore keeps its
// directory, with the history and the log of every process.
//
// The fake clock advances only while every goroutine waits for a channel, a timer, a [sync.Cond] or a
// [sync.WaitGroup]. So the runtime must dial through [socket.Dial], must not wait for a file descriptor, and
// must not hold a mutex that another goroutine wants while it syncs the log. If it does, the clock stops, and
// the test fails with the stack of each goroutine.
//
// All processes share one clock, a write to a connection never waits, and a paused process still sees its timers
// fire, though it can neither read, send nor sync. The simulator has clocks that jump, and true pauses.
//
// [OnFakeClock] lends the clock and the network to the tests of other packages. CONTRIBUTING.md says how to run many seeds.
package faulttest
