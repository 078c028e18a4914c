// Package throwaway runs a cluster for one of a user's tests: one replica with its disk in memory, and one gateway on loopback.
//
// Its workflows go through the same code as in production. It adds two things, which only the process that started it can ask for:
// a tool may be faked, and time may be skipped. Neither is in the gateway's API, and the log of any other cluster refuses to skip (W26).
// It calls no service that is not [Real].
//
// Package clienttest calls it directly. The other SDKs start `sluice test-cluster`, and speak to [Serve] through its pipes.
package throwaway
