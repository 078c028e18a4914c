// Package clienttest runs a real Sluice inside a test: one replica, with its disk
// in memory, and one gateway. [Fake] stands in for a tool, and [Sluice.Skip] lets days pass. docs/testing.md is the guide.
//
// It owns that cluster, and stops it when the test ends. Its workflows go through the same code as in production.
// Users' tests and the drivers' conformance suite call it.
package clienttest
