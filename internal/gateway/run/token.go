package run

import "context"

type tokenKey struct{}

// ForToken returns the context for the Begins of a unary caller, whose attempts end with its token: see txn/tokens.go.
func ForToken(ctx context.Context, fingerprint uint64) context.Context {
	return context.WithValue(ctx, tokenKey{}, fingerprint)
}

func tokenToLog(ctx context.Context) (fingerprint uint64) {
	fingerprint, _ = ctx.Value(tokenKey{}).(uint64)
	return fingerprint
}
