package mcpdriver

import (
	"context"
	"errors"
	"net/http"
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
	// sessionlessSince is a revision of the protocol.
	sessionlessSince = "2026-07-28"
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

	turnedAway atomic.Pointer[driver.Answer] // the answer that has ended its handshake, if any

	stop context.CancelFunc // closes it, once its calls have returned
	kill context.CancelFunc // ends its process

	dropped bool        // guarded by sessions.mu
	freed   time.Time   // when it was last kept for a later call; set under sessions.mu by the call that has it
	awaited atomic.Bool // its handshake was made for an unrepeatable call, which has been throttled or has yet to leave
	suspect atomic.Bool // a call has timed out, and the server has not answered a ping since

	pinged    time.Time                     // when the server last answered a ping; set by the call that has it
	throttled atomic.Pointer[throttledCall] // its last call, if that has left and has drawn a 429
}

type throttledCall struct {
	request    *catalog.Request
	retryAfter time.Duration
}

// A ping serves a throttled tool's next tries for pingLife, and for as much of a Retry-After as maxPingExtension allows.
const pingLife, maxPingExtension = 10 * time.Second, time.Minute

// followsOwnPing reports whether a call may go by the ping before one of its tool's that was throttled. Otherwise:
//
//	a server's limit has no burst     each ping takes the allowance, and each call gets a 429
func (s *session) followsOwnPing(request *catalog.Request) bool {
	last := s.throttled.Swap(nil)
	return last != nil && last.request == request && time.Since(s.pinged) < pingLife+min(last.retryAfter, maxPingExtension)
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

func (s *session) isReady() bool {
	select {
	case <-s.ready:
		return true
	default:
		return false
	}
}

// session returns one that the caller must release, or else the fate of its call.
//
// The revisions without sessions have no ping, so their handshake is repeated before an unrepeatable call. Otherwise:
//
//	a server goes back to a revision with sessions     it answers each call with 400, as a newer one may after running the tool
//
// One handshake serves all tries of that call. Otherwise:
//
//	a server's limit has no burst                      each handshake takes the allowance, and each call gets a 429
func (p *sessions) session(ctx context.Context, renegotiate bool) (*session, *driver.Answer) {
	for {
		s, err := p.take(ctx, renegotiate)
		switch {
		case err != nil && s != nil && s.turnedAway.Load() != nil:
			return nil, beforeTheCall(s.turnedAway.Load())
		case err != nil:
			return nil, new(driver.Unsent("cannot connect: " + driver.Describe(err)))
		case !renegotiate || !s.isUnconfirmed() || s.awaited.Load():
			return s, nil
		}
		p.drop(s)
	}
}

// isUnconfirmed reports whether a session was kept, and is of a revision in which no ping can confirm it.
func (s *session) isUnconfirmed() bool { return !s.freed.IsZero() && s.isSessionless() }

func (s *session) isSessionless() bool {
	return s.InitializeResult().ProtocolVersion >= sessionlessSince
}

// hasGoneBack follows dropFree. It reports whether the server now speaks a revision with sessions.
func (p *sessions) hasGoneBack(ctx context.Context) bool {
	s, failure := p.session(ctx, false)
	if failure != nil {
		return false
	}
	defer p.release(s)
	return !s.isSessionless()
}

func (p *sessions) take(ctx context.Context, awaited bool) (*session, error) {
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
		if awaited && !s.isReady() {
			s.awaited.Store(true)
		}
		p.release(s)
		return nil, err
	}
	return s, s.err
}

// confirm asks whether the server still has a session that was kept, if it has sessions at all. Otherwise:
//
//	a server restarts, and answers 500 to the sessions that it has forgotten     a call gets that, as if its tool had crashed
//	                                                                             the call is parked in doubt, and so is the next
func (s *session) confirm(ctx context.Context, request *catalog.Request) (failure *driver.Answer) {
	if s.freed.IsZero() || s.ID() == "" || s.followsOwnPing(request) {
		return nil
	}
	ctx, post := watchPost(ctx)
	err := s.Ping(ctx, nil)
	if answer := post.turnedAway.Load(); answer != nil {
		return beforeTheCall(answer)
	}
	if reply := post.failure(); err == nil || reply != nil && reply.Code == jsonrpc.CodeMethodNotFound {
		s.pinged = time.Now()
		return nil
	}
	return new(driver.Unsent("not sent, as the server did not answer a ping in the session that was kept"))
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
		if s.ClientSession, s.err = client.Connect(starting, p.transport(alive, s), nil); s.err != nil {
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

// dropFree follows a failure in a session that was kept. The server has probably restarted, and has forgotten the other sessions too.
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

func (p *sessions) transport(alive context.Context, s *session) mcp.Transport {
	config := p.service.MCP
	if len(config.Command) == 0 {
		// A new connection for each request, since losing a race with the server's closing an idle one would put a call in doubt.
		next := access.Unpooled(p.service)
		client := &http.Client{
			Transport:     &poster{session: s, headers: p.service.HTTP.Headers, next: p.bearer.Wrap(next)},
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
