package catalog

import (
	"errors"
	"log/slog"
	"runtime/debug"
)

var errBug = errors.New("this has met a bug in Sluice, of which the log has more")

// survives is false in this package's tests.
var survives = true

// survive must be deferred, by a function that reads what a caller has sent and changes nothing. It makes an error of
// a panic. Such a function hands schemas, patterns and templates to libraries, and one bug there must not end a node.
func survive(err *error) {
	if !survives {
		return
	}
	if cause := recover(); cause != nil {
		slog.Error("a panic, which is a bug in Sluice", "panic", cause, "stack", string(debug.Stack()))
		*err = errBug
	}
}
