// Package rig loads the orderer and its homes with more workflows than real gateways, workers and stubs could run on one machine.
//
// A [Traffic] sends the commands and queries that gateways would send for the main shapes of workloads/growth.toml, and
// delivers the jobs that come back to a [World] of services in memory. The World also notes how each workflow ended,
// and checks at the end that each id had one outcome, that each effect came once, and that the values are those of a serial order.
//
// [Rig] plays such traffic over the real leader client, beside a run of package bench. The benchmarks of package txn
// play it straight into the state machines.
package rig
