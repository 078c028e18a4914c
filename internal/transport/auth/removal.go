package auth

import (
	"context"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// fingerprintLength is how many digits of a token's hash the cluster knows.
const fingerprintLength = 16

// Fingerprint is that of Entry, as a number. It is 0 for the zero Caller.
func (c *Caller) Fingerprint() uint64 {
	fingerprint, _ := strconv.ParseUint(c.SHA256[:min(len(c.SHA256), fingerprintLength)], 16, 64)
	return fingerprint
}

// File is a digest by which the cluster knows this file again after a restart. It is 0 if there is none, or if its place is not known.
func (t *Tokens) File() uint64 {
	host, err := os.Hostname()
	if t == nil || err != nil {
		return 0
	}
	path, err := filepath.Abs(t.file.paths[0])
	if err != nil {
		return 0
	}
	return xxhash.Sum64String(host + ":" + path)
}

// OnRemoval calls removed, on a goroutine of its own, for each token that leaves the file before ctx ends.
func (t *Tokens) OnRemoval(ctx context.Context, removed func(*Caller)) {
	t.onRemoval.Store(&removed, true)
	context.AfterFunc(ctx, func() { t.onRemoval.Delete(&removed) })
}

func (t *Tokens) tellRemoval(c *Caller) {
	for removed := range t.onRemoval.Range {
		go (*removed.(*func(*Caller)))(c)
	}
}
