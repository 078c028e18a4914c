// Package admission decides which new workflows a gateway takes when it, or the leader, has more work than it can do.
// It has no clock, goroutine or setting.
//
// The main signal is the delay of a probe that passes through every queue that a commit does (delay.go).
// While a queue stands, Begins are admitted at a limited rate, which steers that delay to a target (limit.go).
// The gateway's own CPU time gives that rate a ceiling, which a surge meets before any queue stands (cost.go).
// A Begin that does not fit waits briefly, and is then refused. The workflow keeps its place, and its retry hint
// says when its turn should come (queue.go). Submitted workflows wait in the log instead, whose window goes by the same probes (submitted.go).
//
// Only workflows that have not begun are refused. Package apiserver supplies the time and the measurements.
// journal/overload.md has the designs that lost.
package admission
