package apiserver

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"

	"sluice/api"
)

// A panic is a bug, and no request is known to cause one. If one does, the gateway goes on only where nothing can be half
// changed: while it decodes a request, while package catalog reads what a caller has sent, and in a method that only reads.
// Anywhere else the process ends. An attempt that went on could commit a wrong answer, and a reversible call that
// nobody saw through would hold its resources for as long as this gateway lived.

func onlyReads(method string) bool {
	return strings.HasPrefix(method, "Get") || strings.HasPrefix(method, "List")
}

// survive must be deferred. It makes an error of a panic.
func survive(err *error) {
	if cause := recover(); cause != nil {
		slog.Error("a request caused a panic, which is a bug in Sluice", "panic", cause, "stack", string(debug.Stack()))
		*err = api.Errorf(api.Error_INVALID, "this request has met a bug in Sluice, and has changed nothing. The gateway's log has more")
	}
}

// endProcess is a variable for tests.
var endProcess = func(why string) {
	go panic(why)
	select {}
}

// dieOfPanic must be deferred. Package net/http would recover, whatever the request had left half done.
func dieOfPanic() {
	if cause := recover(); cause != nil {
		endProcess(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
	}
}
