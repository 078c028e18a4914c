// Package interfaces times the same small workflows through each SDK, plain HTTP and MCP, with small and large
// records. It has only a benchmark, which docs/bench.md describes.
package interfaces
