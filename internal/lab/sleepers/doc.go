// Package sleepers loads a real cluster with stages that wait for a signal, beside a benchmark's workload, and has some fall due at once.
// It measures how late those start, and how long a replica with so much on its disk takes to come back.
//
// It uses only the Go SDK. Package bench calls it.
package sleepers
