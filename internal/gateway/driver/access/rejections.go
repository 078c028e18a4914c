package access

import (
	"context"
	"time"

	"sluice/internal/catalog"
)

// A 401 that a new token has not mended is probably not about the token. So it causes ever fewer renewals. Otherwise:
//
//	one effect always gets a 401, and each has the token renewed     the provider's quota runs out
//	the last token expires                                           no other effect can be sent

const (
	leastPauseInVain = 30 * time.Second
	maxRejections    = 4096
	// rejectionLife ends the memory of a request that is no longer being tried here.
	rejectionLife = 5 * time.Minute
)

// Request names a request across its tries.
type Request struct {
	Endpoint *catalog.Request // nil for a handshake or a ping
	Key      string           // of its effect, if it has one
}

type requestKey struct{}

// WithRequest names the requests that a transport from Wrap makes in a context.
func WithRequest(ctx context.Context, r Request) context.Context {
	return context.WithValue(ctx, requestKey{}, r)
}

// rejections has the first 401 of each request, and of each endpoint, that has had no other answer since.
type rejections map[Request]rejection

type rejection struct {
	token        *Token
	at, repeated time.Time
}

// note takes a 401, and returns how old its token must be for a renewal to be worth trying.
func (all *rejections) note(r Request, token *Token) (age time.Duration) {
	if *all == nil || len(*all) >= maxRejections {
		*all = rejections{}
	}
	for _, name := range []Request{r, {Endpoint: r.Endpoint}} {
		first := (*all)[name]
		if time.Since(first.repeated) > rejectionLife {
			first = rejection{token: token, at: time.Now()}
		}
		if first.token != token {
			age = max(age, leastPauseInVain, time.Since(first.at)/4)
		}
		first.repeated = time.Now()
		(*all)[name] = first
	}
	return age
}

func (all *rejections) forget(r Request) {
	delete(*all, r)
	delete(*all, Request{Endpoint: r.Endpoint})
}
