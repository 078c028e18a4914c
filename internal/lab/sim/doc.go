// Package sim runs a whole cluster in one thread, on a simulated clock, network
// and disks, so that one seed replays a run exactly.
//
// The state machines, Raft and recovery (replica/core), the gateway, its router, the copiers of
// added homes and the relay are the real ones. What has goroutines or sockets around them is
// modelled here: the replica's server (replica.go), the leader client (leaderclient.go), the
// API server (gateway.go), and the SDK (worker.go, attempt.go). Package faulttest runs those.
//
// A seed draws its own configuration, workflows and faults (plan.go), and from
// [FirstSeedWithHomes] on also added homes (homes.go) and changes of configuration (reconfigure.go).
// Those from [FirstSeedWithParallelCalls] on make calls side by side (parallel.go). A run is a
// storm, in which things break (faults.go), and then a calm, in which everything
// must settle. Each log is checked as it is applied (logaudit.go, audit.go), and the promises
// as workflows commit and effects land (promises.go).
//
// Nothing here may depend on the order of a map, or on any randomness or time
// but the world's own.
//
// `sluice sim` and this package's tests call it. CONTRIBUTING.md says how to debug a seed.
package sim
