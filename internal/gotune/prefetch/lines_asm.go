//go:build amd64 || arm64

package prefetch

// lines prefetches the first line of each span, and then all their lines.
//
//go:noescape
func lines(spans *span, n int)
