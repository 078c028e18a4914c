package auth

import (
	"context"
	"strconv"
)

// fingerprintLength is how many digits of a token's hash the cluster knows.
const fingerprintLength = 16

// Fingerprint is that of Entry, as a number. It is 0 for the zero Caller.
func (c *Caller) Fingerprint() uint64 {
	fingerprint, _ := strconv.ParseUint(c.SHA256[:min(len(c.SHA256), fingerprintLength)], 16, 64)
	return fingerprint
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
