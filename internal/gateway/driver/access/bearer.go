package access

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/textfile"
)

// A provider limits its tokens, and may ban a client that asks too often. So renewals that do not help are spaced out.
const minPause, maxPause = time.Second, time.Minute

// Token is one bearer token.
type Token struct {
	Header string // the value of Authorization

	text             string
	renewAt, expires time.Time // zero if it lasts until it is rejected
}

// Bearer keeps a service's token. One renewal at a time serves all requests.
type Bearer struct {
	fetch     func() (*Token, error)
	maxPause  time.Duration
	redactors []*driver.Redactor

	mu        sync.Mutex
	token     *Token        // nil if there is none that may be used, and then
	failure   error         // this says why
	renewal   chan struct{} // nil unless one is under way
	pause     time.Duration // doubles with each renewal, until the service takes a token
	renewedAt time.Time
	latest    [2]string // an answer may still echo the one before
}

// NewBearer returns nil for a service that has no such token. It tells the redactors of each token.
func NewBearer(service *catalog.Service, redactors ...*driver.Redactor) *Bearer {
	switch a := service.HTTP.Access; {
	case a.OAuth != nil:
		return &Bearer{redactors: redactors, fetch: fromProvider(service), maxPause: maxPause}
	case a.TokenFile != "":
		return &Bearer{redactors: redactors, fetch: func() (*Token, error) { return fromFile(a.TokenFile) }, maxPause: minPause}
	}
	return nil
}

func hasPassed(t time.Time) bool { return !t.IsZero() && !time.Now().Before(t) }

// Token returns the one for a request with that deadline, or nil from a nil Bearer. It waits for a renewal for a quarter of
// the time that is left, since a request that left later might time out, and be in doubt.
func (b *Bearer) Token(ctx context.Context, deadline time.Time) (*Token, error) {
	if b == nil {
		return nil, nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.token != nil && hasPassed(b.token.expires) {
		b.token = nil
	}
	if (b.token == nil || hasPassed(b.token.renewAt)) && b.renewal == nil && time.Since(b.renewedAt) >= b.pause {
		b.renewal = make(chan struct{})
		go b.renew()
	}
	if renewal := b.renewal; b.token == nil && renewal != nil {
		b.mu.Unlock()
		select {
		case <-renewal:
		case <-time.After(time.Until(deadline) / 4):
		case <-ctx.Done():
		}
		b.mu.Lock()
	}
	switch {
	case b.token != nil:
		return b.token, nil
	case b.failure != nil:
		return nil, b.failure
	}
	return nil, driver.Safe("its token has yet to be renewed")
}

// renew leaves the old token in use if it fails.
func (b *Bearer) renew() {
	token, err := b.fetch()
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		b.token = token
	}
	if err == nil && token.text != b.latest[1] {
		b.latest = [2]string{b.latest[1], token.text}
		for _, r := range b.redactors {
			r.SetTokens(b.latest[:])
		}
	}
	close(b.renewal)
	b.renewal, b.failure = nil, err
	b.renewedAt, b.pause = time.Now(), min(max(2*b.pause, minPause), b.maxPause)
}

// Answered takes the status of a request that had a token, and reports whether the service has rejected that token.
func (b *Bearer) Answered(token *Token, status int) (rejected bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	rejected = status == http.StatusUnauthorized
	switch {
	case token != b.token:
	case rejected:
		b.token, b.failure = nil, driver.Safe("it has answered 401 to its latest token")
	case b.failure == nil:
		b.pause = 0
	}
	return rejected
}

// Check gets a token and reads a client certificate, as far as the service has those.
func Check(ctx context.Context, service *catalog.Service) (mistakes []string) {
	_, err := NewBearer(service).Token(ctx, time.Now().Add(8*service.Timeout))
	if load := TLS(service).GetClientCertificate; err == nil && load != nil {
		_, err = load(nil)
	}
	if err != nil {
		return []string{fmt.Sprintf("services.%s: %v", service.Name, err)}
	}
	return nil
}

func newToken(text string) (*Token, error) {
	if text == "" || !httpguts.ValidHeaderFieldValue(text) {
		return nil, driver.Safe("its token is empty, or has several lines")
	}
	return &Token{Header: "Bearer " + text, text: text}, nil
}

func fromFile(path string) (*Token, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, driver.Safe("its token_file cannot be read: " + err.Error())
	}
	token, err := newToken(strings.TrimSpace(string(text)))
	if err == nil {
		token.renewAt = time.Now().Add(minPause)
	}
	return token, err
}

func fromProvider(service *catalog.Service) func() (*Token, error) {
	o, transport := service.HTTP.Access.OAuth, Transport(service)
	transport.DisableKeepAlives = true
	config := &clientcredentials.Config{TokenURL: o.TokenURL, ClientID: o.ClientID, ClientSecret: o.ClientSecret, Scopes: o.Scopes, EndpointParams: o.Params}
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return func() (*Token, error) {
		ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), oauth2.HTTPClient, client), service.Timeout)
		defer cancel()
		granted, err := config.Token(ctx)
		if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
			code := driver.NewRedactor([]string{o.ClientSecret}).Quote(refusal.ErrorCode)
			return nil, driver.Safe(fmt.Sprintf("its OAuth server answered %d %s", refusal.Response.StatusCode, code))
		}
		if err != nil {
			return nil, driver.Safe("its OAuth server gave no token: " + driver.Describe(err))
		}
		token, err := newToken(granted.AccessToken)
		if err == nil && !granted.Expiry.IsZero() {
			token.renewAt, token.expires = time.Now().Add(time.Until(granted.Expiry)*3/4), granted.Expiry
		}
		return token, err
	}
}
