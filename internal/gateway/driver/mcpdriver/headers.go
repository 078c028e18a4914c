package mcpdriver

import (
	"context"

	"sluice/internal/gateway/driver"
)

const (
	// firstWithHeaders is the revision of MCP from which a tool's schema may ask that an argument be repeated in a header.
	firstWithHeaders = "2026-07-28"
	// maxFailedListings is how many listings in a row may fail before calls are sent without one. Most tools need none.
	maxFailedListings = 3
)

// learnHeaders lists the server's tools before a session's first call. The library sends the headers
// that a schema asks for with x-mcp-header only if it has seen that schema, and the server rejects a call without them.
func (p *sessions) learnHeaders(ctx context.Context, s *session) (failure string) {
	if p.shared() || s.listed || s.InitializeResult().ProtocolVersion < firstWithHeaders || p.failedListings.Load() >= maxFailedListings {
		return ""
	}
	for _, err := range s.Tools(ctx, nil) {
		if err != nil {
			p.failedListings.Add(1)
			return "not sent, as the server did not list its tools: " + driver.Describe(err)
		}
	}
	s.listed = true
	p.failedListings.Store(0)
	return ""
}

// forgetHeaders follows a call that was rejected for its headers, so that the next call lists the tools again.
func (p *sessions) forgetHeaders(s *session) {
	p.failedListings.Store(0)
	p.drop(s)
	p.dropFree()
}
