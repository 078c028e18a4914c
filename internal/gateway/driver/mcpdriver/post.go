package mcpdriver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/access"
)

// post is what is known of a call that the library does not pass on.
type post struct {
	recording
	sendBy     time.Time                     // unless zero, it must not leave later
	headers    http.Header                   // see headers.go
	begun      atomic.Bool                   // it has been handed to the transport, which the library does before its call returns
	badStatus  atomic.Bool                   // its answer had a status of 400 or more
	turnedAway atomic.Pointer[driver.Answer] // if it is known to have had no effect
}

func isPast(sendBy time.Time) bool { return !sendBy.IsZero() && !time.Now().Before(sendBy) }

type postKey struct{}

func watchPost(ctx context.Context) (context.Context, *post) {
	p := &post{}
	return context.WithValue(ctx, postKey{}, p), p
}

// turnAway is the statuses that come before a tool runs.
var turnAway = []int{http.StatusUnauthorized, http.StatusForbidden, http.StatusTooManyRequests}

// isTurnedAway also takes 404 for a forgotten session, and 400 too, as servers that follow the TypeScript SDK's examples mean it.
// Within a session a tool's errors come with 200. Without one they may come with either status, after the tool has taken effect.
func isTurnedAway(request *http.Request, status int) bool {
	forgotten := status == http.StatusNotFound || status == http.StatusBadRequest
	return slices.Contains(turnAway, status) || forgotten && request.Header.Get("Mcp-Session-Id") != ""
}

// errHandshakeOver keeps the library from trying an older revision after an answer that said nothing of revisions.
var errHandshakeOver = errors.New("the handshake has been turned away")

// poster adds the service's headers to each request of a session, and watches its handshake and each call's first request.
type poster struct {
	session *session
	headers map[string]string
	next    http.RoundTripper
	steps   atomic.Int32 // of the handshake, so far
}

func (p *poster) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	for name, value := range p.headers {
		request.Header.Set(name, value)
	}
	if watched, _ := request.Context().Value(postKey{}).(*post); watched != nil {
		return p.sendWatched(request, watched)
	}
	if request.Method == http.MethodPost && !p.session.isReady() {
		return p.sendHandshake(request)
	}
	return p.next.RoundTrip(request)
}

func (p *poster) sendWatched(request *http.Request, watched *post) (*http.Response, error) {
	maps.Copy(request.Header, watched.headers)
	var sendBy time.Time
	resumed := watched.begun.Swap(true)
	if !resumed {
		sendBy = watched.sendBy
	}
	response, turnedAway, err := p.send(request, sendBy)
	if err == nil {
		response.Body = watched.tee(response.Body)
	}
	if !resumed {
		watched.turnedAway.Store(turnedAway)
		watched.badStatus.Store(err == nil && response.StatusCode >= http.StatusBadRequest)
	}
	return response, err
}

func (p *poster) sendHandshake(request *http.Request) (*http.Response, error) {
	if p.session.turnedAway.Load() != nil {
		return nil, errHandshakeOver
	}
	response, turnedAway, err := p.sendStep(request)
	if err == nil && (response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusUnauthorized) {
		p.session.turnedAway.Store(turnedAway)
	}
	return response, err
}

// firstStepPause and lastStepPause bound the waits of a handshake's step that is throttled.
const firstStepPause, lastStepPause = 250 * time.Millisecond, 32 * time.Second

// sendStep sends a step of the handshake. Any but the first waits out a 429, and goes again. Otherwise:
//
//	a server's limit has no burst     each handshake's first step takes the allowance, and its second ends it
func (p *poster) sendStep(request *http.Request) (*http.Response, *driver.Answer, error) {
	isFirst := p.steps.Add(1) == 1
	for pause := firstStepPause; ; pause *= 2 {
		response, turnedAway, err := p.send(request, time.Time{})
		if isFirst || turnedAway == nil || !turnedAway.Throttled || max(pause, turnedAway.RetryAfter) > lastStepPause {
			return response, turnedAway, err
		}
		response.Body.Close()
		select {
		case <-time.After(max(pause, turnedAway.RetryAfter)):
		case <-request.Context().Done():
			return nil, nil, request.Context().Err()
		}
		request = request.Clone(request.Context())
		if request.Body, err = request.GetBody(); err != nil {
			return nil, nil, err
		}
	}
}

// send makes a request of any step, and also returns its fate if it is known to have had no effect.
func (p *poster) send(request *http.Request, sendBy time.Time) (*http.Response, *driver.Answer, error) {
	var connected atomic.Bool // in time, and with its TLS handshake
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		_ = got.Conn.SetWriteDeadline(sendBy) // if it is closed, the write fails
		connected.Store(!isPast(sendBy))
	}}
	response, err := p.next.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	var turnedAway *driver.Answer
	switch {
	case access.RejectsCertificate(err):
		turnedAway = new(driver.Unsent("cannot connect: " + access.ErrCertificateRejected.Error()))
	case err != nil && !connected.Load():
		turnedAway = new(driver.Unsent("cannot connect: " + driver.Describe(err)))
	case err == nil && isTurnedAway(request, response.StatusCode):
		turnedAway = &driver.Answer{
			Kind: driver.Retry, Reason: fmt.Sprintf("the server answered %d", response.StatusCode),
			Status:     response.StatusCode,
			Throttled:  response.StatusCode == http.StatusTooManyRequests,
			RetryAfter: driver.RetryAfter(response.Header.Get("Retry-After"), response.Header.Get("Date")),
		}
	}
	return response, turnedAway, err
}

// beforeTheCall returns the fate of a call whose handshake, ping or listing has been turned away.
func beforeTheCall(turnedAway *driver.Answer) *driver.Answer {
	answer := *turnedAway
	answer.NotSent = true
	return &answer
}
