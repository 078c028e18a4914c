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

	text string
	// Each of these may be zero, for never.
	renewAt time.Time // from when it is renewed in the background
	overdue time.Time // from when a request waits for that renewal
	expires time.Time // from when it is not used, even if the renewal fails
}

// Bearer keeps a service's token. One renewal at a time serves all requests.
type Bearer struct {
	fetch     func() (*Token, error)
	maxPause  time.Duration
	redactors []*driver.Redactor

	mu         sync.Mutex
	token      *Token // the latest, or nil
	failure    error  // of the last renewal
	rejected   bool   // the token has drawn a 401 that another may mend
	rejections rejections
	renewal    chan struct{} // nil unless one is under way
	pause      time.Duration // doubles with each renewal, until the service takes a token
	renewedAt  time.Time
	latest     [2]string // an answer may still echo the one before
}

// NewBearer returns nil for a service that has no such token. It tells the redactors of each token.
func NewBearer(service *catalog.Service, redactors ...*driver.Redactor) *Bearer {
	switch a := service.HTTP.Access; {
	case a.OAuth != nil:
		return &Bearer{redactors: redactors, fetch: fromProvider(service), maxPause: maxPause}
	case a.TokenFile != "":
		return &Bearer{redactors: redactors, fetch: func() (*Token, error) { return fromFile(a.TokenFile) }}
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
	doubted := b.token == nil || b.rejected || hasPassed(b.token.overdue) || hasPassed(b.token.expires)
	if (doubted || hasPassed(b.token.renewAt)) && b.renewal == nil && time.Since(b.renewedAt) >= b.pause {
		b.renewal = make(chan struct{})
		go b.renew()
	}
	if renewal := b.renewal; doubted && renewal != nil {
		b.mu.Unlock()
		select {
		case <-renewal:
		case <-time.After(time.Until(deadline) / 4):
		case <-ctx.Done():
		}
		b.mu.Lock()
	}
	switch {
	case b.isUsable():
		return b.token, nil
	case b.failure != nil:
		return nil, b.failure
	}
	return nil, driver.Safe("its token has yet to be renewed")
}

// isUsable also holds for a rejected token until there is another, since a 401 may concern only one request. Otherwise:
//
//	one effect always gets a 401, and spoils each new token     the provider's quota runs out, and no other effect gets a token
func (b *Bearer) isUsable() bool {
	return b.token != nil && !hasPassed(b.token.expires)
}

// renew leaves the old token in use if it fails.
func (b *Bearer) renew() {
	token, err := b.fetch()
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		b.token, b.rejected = token, false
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
func (b *Bearer) Answered(r Request, token *Token, status int) (rejected bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	rejected = status == http.StatusUnauthorized
	if !rejected {
		b.rejections.forget(r)
	}
	switch {
	case token != b.token:
	case rejected:
		age := b.rejections.note(r, token)
		b.rejected = b.rejected || time.Since(b.renewedAt) >= age
	case b.failure == nil && !b.rejected:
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
		token.overdue = time.Now().Add(minPause)
	}
	return token, err
}

func fromProvider(service *catalog.Service) func() (*Token, error) {
	o, transport := service.HTTP.Access.OAuth, Unpooled(service)
	config := &clientcredentials.Config{TokenURL: o.TokenURL, ClientID: o.ClientID, ClientSecret: o.ClientSecret, Scopes: o.Scopes, EndpointParams: o.Params}
	if o.RawBasic {
		config.AuthStyle, transport = oauth2.AuthStyleInHeader, rawBasic{o, transport}
	}
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	ask := func() (*oauth2.Token, error) {
		ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), oauth2.HTTPClient, client), service.Timeout)
		defer cancel()
		granted, err := config.Token(ctx)
		if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
			code := driver.NewRedactor(nil, o.ClientSecret).Quote(refusal.ErrorCode)
			return nil, driver.Safe(fmt.Sprintf("its OAuth server answered %d %s", refusal.Response.StatusCode, code))
		}
		if err != nil {
			return nil, driver.Safe("its OAuth server gave no token: " + driver.Describe(err))
		}
		return granted, nil
	}
	return func() (*Token, error) { return fromGrant(ask, service.Timeout) }
}

// rawBasic replaces the library's header, whose parts are form-encoded.
type rawBasic struct {
	*catalog.OAuth
	next http.RoundTripper
}

func (b rawBasic) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.SetBasicAuth(b.ClientID, b.ClientSecret)
	return b.next.RoundTrip(request)
}

// fromGrant dates a provider's token. An expires_in of 0 means "within a second" to some providers, and "never" to others.
// So such a token is taken only if the provider says the same once that second is over, and is then renewed each minute.
func fromGrant(ask func() (*oauth2.Token, error), timeout time.Duration) (*Token, error) {
	granted, err := ask()
	if err == nil && hasNoSecondsLeft(granted) {
		time.Sleep(time.Second)
		granted, err = ask()
	}
	if err != nil {
		return nil, err
	}
	token, err := newToken(granted.AccessToken)
	switch {
	case err != nil:
	case !granted.Expiry.IsZero():
		quarter := time.Until(granted.Expiry) / 4
		token.renewAt, token.overdue, token.expires = granted.Expiry.Add(-quarter), granted.Expiry.Add(-min(quarter, timeout)), granted.Expiry
	case hasNoSecondsLeft(granted):
		token.renewAt = time.Now().Add(maxPause)
	}
	return token, err
}

// hasNoSecondsLeft looks at the answer itself, since the library takes a 0 for no lifetime at all.
func hasNoSecondsLeft(granted *oauth2.Token) bool {
	return fmt.Sprint(granted.Extra("expires_in")) == "0"
}
