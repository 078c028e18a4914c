package mcpdriver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptrace"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/access"
)

const (
	// startTimeout is longer than a call's time-out, as a server may first have to install itself.
	startTimeout = 2 * time.Minute
	// wedgeTimeout is how long a call may outlast its deadline, stuck on a server that reads nothing.
	wedgeTimeout = 5 * time.Second
	// maxFreeSessions bounds those that are kept for later calls.
	maxFreeSessions = 64
	// spareFor is how long an unused session is kept beside a newer one. A server may allow few, and other gateways need theirs.
	spareFor = time.Second
)

// inherited is all that a server sees of the gateway's environment, which holds other services' secrets.
var inherited = []string{"PATH", "HOME", "TMPDIR", "LANG"}

// sessions opens sessions as they are needed. A server on stdio has one, which all calls share. Over HTTP each call in flight has
// its own, since the library ends a session, and all its calls, when one call gets a bad status or a cut answer.
type sessions struct {
	service *catalog.Service
	bearer  *access.Bearer // may be nil
	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup

	mu   sync.Mutex
	free []*session // the last is the next to be used
}

type session struct {
	ready chan struct{} // closed once there is one of
	*mcp.ClientSession
	err error

	stop context.CancelFunc // closes it, once its calls have returned
	kill context.CancelFunc // ends its process

	dropped bool        // guarded by sessions.mu
	freed   time.Time   // when it was last kept for a later call; set under sessions.mu by the call that has it
	suspect atomic.Bool // a call has timed out, and the server has not answered a ping since
}

func newSessions(service *catalog.Service) *sessions {
	life, end := context.WithCancel(context.Background())
	return &sessions{service: service, life: life, end: end}
}

// Close ends the session, and the server if the driver started it.
func (p *sessions) Close() {
	p.mu.Lock()
	p.end()
	p.mu.Unlock()
	p.running.Wait()
}

func (p *sessions) shared() bool { return len(p.service.MCP.Command) > 0 }

// session returns one that the caller must release.
func (p *sessions) session(ctx context.Context) (*session, error) {
	p.mu.Lock()
	if err := errors.Join(p.life.Err(), ctx.Err()); err != nil {
		p.mu.Unlock()
		return nil, err
	}
	if len(p.free) == 0 {
		p.free = append(p.free, p.open())
	}
	s := p.free[len(p.free)-1]
	if !p.shared() {
		p.free = p.free[:len(p.free)-1]
	}
	p.mu.Unlock()
	select {
	case <-s.ready:
	case <-ctx.Done():
	}
	if err := ctx.Err(); err != nil {
		p.release(s)
		return nil, err
	}
	return s, s.err
}

// confirm asks whether the server still has a session that was kept, if it has sessions at all. Otherwise:
//
//	a server restarts, and answers 500 to the sessions that it has forgotten     a call gets that, as if its tool had crashed
//	                                                                             the call is parked in doubt, and so is the next
func (s *session) confirm(ctx context.Context) (failure *driver.Answer) {
	if s.freed.IsZero() || s.ID() == "" {
		return nil
	}
	ctx, post := watchPost(ctx)
	err := s.Ping(ctx, nil)
	if answer := post.turnedAway.Load(); answer != nil {
		return answer
	}
	if reply := post.failure(); err == nil || reply != nil && reply.Code == jsonrpc.CodeMethodNotFound {
		return nil
	}
	return &driver.Answer{Kind: driver.Retry, Reason: "not sent, as the server did not answer a ping in the session that was kept"}
}

func (p *sessions) release(s *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.shared() || s.dropped:
	case len(p.free) < maxFreeSessions:
		s.freed, p.free = time.Now(), append(p.free, s)
		if len(p.free) > 1 {
			time.AfterFunc(spareFor, p.closeSpares)
		}
	default:
		s.stop()
	}
}

// closeSpares closes the sessions that have long been unused, except the one that is to be used next.
func (p *sessions) closeSpares() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.free) > 1 && time.Since(p.free[0].freed) >= spareFor {
		p.free[0].stop()
		p.free = slices.Delete(p.free, 0, 1)
	}
}

func (p *sessions) open() *session {
	wanted, stop := context.WithCancel(p.life)
	alive, kill := context.WithCancel(context.Background())
	s := &session{ready: make(chan struct{}), stop: stop, kill: kill}
	p.running.Go(func() {
		defer kill()
		client := mcp.NewClient(&mcp.Implementation{Name: "sluice", Version: "1"},
			&mcp.ClientOptions{MultiRoundTrip: &mcp.MultiRoundTripOptions{Disabled: true}}) // which would resend a call
		starting, cancel := context.WithTimeout(wanted, startTimeout)
		defer cancel()
		if s.ClientSession, s.err = client.Connect(starting, p.transport(alive), nil); s.err != nil {
			p.drop(s)
			close(s.ready)
			return
		}
		close(s.ready)
		p.running.Go(func() {
			_ = s.Wait()
			p.drop(s)
		})
		<-wanted.Done()
		_ = s.Close()
	})
	return s
}

func (p *sessions) drop(s *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.stop()
	s.dropped = true
	p.free = slices.DeleteFunc(p.free, func(other *session) bool { return other == s })
}

// dropFree follows a ping that has failed. The server has probably restarted, and has forgotten the other sessions too.
func (p *sessions) dropFree() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.free {
		s.stop()
	}
	p.free = nil
}

// probe pings a server on stdio after a call has timed out, and replaces the server unless it replies.
// It gets no calls meanwhile: one that has hung would put each of them in doubt, and nobody else restarts it.
func (p *sessions) probe(s *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.Err() != nil || s.suspect.Swap(true) {
		return
	}
	p.running.Go(func() {
		ctx, cancel := context.WithTimeout(p.life, p.service.Timeout)
		defer cancel()
		defer time.AfterFunc(p.service.Timeout+wedgeTimeout, s.kill).Stop()
		ctx, post := watchPost(ctx)
		if err := s.Ping(ctx, nil); err != nil && post.failure() == nil {
			p.drop(s)
			return
		}
		s.suspect.Store(false)
	})
}

func (s *session) call(ctx context.Context, params *mcp.CallToolParams) (*mcp.CallToolResult, error) {
	deadline, _ := ctx.Deadline()
	defer time.AfterFunc(time.Until(deadline)+wedgeTimeout, s.kill).Stop()
	return s.CallTool(ctx, params)
}

func (p *sessions) transport(alive context.Context) mcp.Transport {
	config := p.service.MCP
	if len(config.Command) == 0 {
		// A new connection for each request, since losing a race with the server's closing an idle one would put a call in doubt.
		next := access.Transport(p.service)
		next.DisableKeepAlives = true
		client := &http.Client{
			Transport:     &poster{p.service.HTTP.Headers, p.bearer.Wrap(next)},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
		return &mcp.StreamableClientTransport{Endpoint: p.service.HTTP.URL.String(), HTTPClient: client, DisableStandaloneSSE: true}
	}
	command := exec.CommandContext(alive, config.Command[0], config.Command[1:]...)
	command.Env = []string{}
	for _, name := range inherited {
		if value, set := os.LookupEnv(name); set {
			command.Env = append(command.Env, name+"="+value)
		}
	}
	command.Env = append(command.Env, config.Env...) // its stderr is dropped, as it may echo these
	return recordingTransport{process{command}}
}

// post is what is known of a call that the library does not pass on.
type post struct {
	recording
	headers    http.Header                   // see headers.go
	begun      atomic.Bool                   // it has been handed to the transport, which the library does before its call returns
	turnedAway atomic.Pointer[driver.Answer] // if it is known to have had no effect
}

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

// poster adds the service's headers to each request, and watches a call's first.
type poster struct {
	headers map[string]string
	next    http.RoundTripper
}

func (p *poster) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	for name, value := range p.headers {
		request.Header.Set(name, value)
	}
	watched, _ := request.Context().Value(postKey{}).(*post)
	if watched == nil {
		return p.next.RoundTrip(request)
	}
	maps.Copy(request.Header, watched.headers)
	resumed := watched.begun.Swap(true)
	var connected atomic.Bool // which it is only after the TLS handshake
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	response, err := p.next.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err == nil {
		response.Body = watched.tee(response.Body)
	}
	if resumed {
		return response, err
	}
	if err != nil && !connected.Load() {
		watched.turnedAway.Store(&driver.Answer{Kind: driver.Retry, Reason: "cannot connect: " + driver.Describe(err)})
	} else if err == nil && isTurnedAway(request, response.StatusCode) {
		watched.turnedAway.Store(&driver.Answer{
			Kind: driver.Retry, Reason: fmt.Sprintf("the server answered %d", response.StatusCode),
			Throttled:  response.StatusCode == http.StatusTooManyRequests,
			RetryAfter: driver.RetryAfter(response.Header.Get("Retry-After"), response.Header.Get("Date")),
		})
	}
	return response, err
}
