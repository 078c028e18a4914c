//go:build !unix

package socket

import "net"

// The servers run only on Unix. This file lets the Go SDK, which calls neither function, build anywhere.

func silent(net.Conn) bool { return false }

// FileLimit returns how many files this process may have open.
func FileLimit() int { return plentyOfFiles }
