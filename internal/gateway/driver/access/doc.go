// Package access has what a request needs in order to reach its service: a bearer token that is renewed, a client certificate, and a proxy.
//
// A Bearer owns one service's token. No error of this package has a secret. The HTTP and MCP drivers call it.
package access
