package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"sluice/api"
)

// defaultDialTimeout bounds Dial when its context does not.
const defaultDialTimeout = 15 * time.Second

// Config says how to reach a cluster.
type Config struct {
	// Gateways are host:port addresses. The client uses one at a time, in an
	// order of its own, and moves on when that one fails.
	Gateways []string
	// LocalGateway is the host:port of a gateway on this machine, if it has one.
	// The client then uses Gateways only while that one fails.
	LocalGateway string
	// Name is what operators see this worker as. The default is host/pid.
	Name string
	// TLS secures the connection. If it is nil, the connection is plain text.
	TLS *tls.Config
	// Token, if set, is sent as a bearer token.
	Token string
	// Logger is told about changes of gateway and lost leases. The default is silence,
	// except that a refused token is reported to [slog.Default].
	Logger *slog.Logger
	// Dialer opens a connection to a gateway, beneath any TLS. The default is TCP.
	Dialer func(ctx context.Context, address string) (net.Conn, error)

	alarms *slog.Logger // Logger, but never silent by default
}

func (c Config) withDefaults() (Config, error) {
	if len(c.Gateways) == 0 {
		return c, errors.New("sluice: Config.Gateways needs at least one host:port")
	}
	for i, address := range c.Gateways {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return c, fmt.Errorf("sluice: Config.Gateways[%d] must be a host:port: %w", i, err)
		}
	}
	if _, _, err := net.SplitHostPort(c.LocalGateway); err != nil && c.LocalGateway != "" {
		return c, fmt.Errorf("sluice: Config.LocalGateway must be a host:port: %w", err)
	}
	c.Gateways = slices.Clone(c.Gateways)
	if c.Name == "" {
		host, _ := os.Hostname()
		c.Name = fmt.Sprintf("%s/%d", host, os.Getpid())
	}
	c.alarms = c.Logger
	if c.Logger == nil {
		c.alarms = slog.Default()
		c.Logger = slog.New(slog.DiscardHandler)
	}
	return c, nil
}

// Client is one worker: one stream to a gateway and one lease, shared by any number
// of workflows. It is safe for concurrent use.
type Client struct {
	config        Config
	tools         atomic.Pointer[map[string]*api.Tool] // replaced, and never changed
	stepsDeclared uint64                               // in this process, before Dial
	inDatabase    atomic.Bool                          // as api.Welcome.RecordsInDatabase
	ctx           context.Context                      // ends when the client does
	cancel        context.CancelCauseFunc
	stopped       chan struct{} // closed when stayConnected has returned
	opened        atomic.Uint64 // how many Begins in a row have opened an attempt
	// beginsUnawaited says that the last Begin to open an attempt was answered before its function needed that.
	beginsUnawaited atomic.Bool
	link            atomic.Pointer[link]
	host            atomic.Pointer[host] // nil unless it is an App's
	cluster         string               // $SLUICE_CLUSTER or the first Lease.cluster; only stayConnected's goroutine uses it
	clockUs         int64                // the newest Lease.clock_us; only stayConnected's goroutine uses it
	retiring        *stream              // the last one that it left open for its attempts; likewise
	refusing        map[string]bool      // the gateways that refused the token when they were last tried; likewise

	serving atomic.Bool // a lease has one Take at a time

	mu        sync.Mutex
	attempts  map[*attempt]struct{} // those that the cluster may still hold open
	lastError error                 // why the last gateway was left
}

// Dial connects to a gateway and takes a lease. It keeps trying until ctx ends, or
// for 15 seconds if ctx has no deadline; after that ctx has no effect on the client.
// If $SLUICE_CLUSTER is set, it uses only the gateways of the cluster with that name.
func Dial(ctx context.Context, config Config) (*Client, error) {
	config, err := config.withDefaults()
	if err != nil {
		return nil, err
	}
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultDialTimeout)
		defer cancel()
	}
	c := &Client{config: config, stopped: make(chan struct{}), attempts: map[*attempt]struct{}{}, refusing: map[string]bool{}}
	c.stepsDeclared = stepsDeclared.Load()
	c.tools.Store(&map[string]*api.Tool{})
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	if name := os.Getenv("SLUICE_CLUSTER"); name != "" {
		c.cluster = strconv.Quote(name)
	}
	c.link.Store(&link{replaced: make(chan struct{})})
	go c.stayConnected()

	s, err := c.awaitStream(ctx, nil)
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("sluice: dial %v: %w", config.Gateways, err)
	}
	c.learnTools(s.welcome.Tools)
	return c, nil
}

// learnTools adds or replaces tools, and returns all that the client knows.
func (c *Client) learnTools(news []*api.Tool) map[string]*api.Tool {
	if len(news) == 0 {
		return *c.tools.Load()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	tools := maps.Clone(*c.tools.Load())
	for _, tool := range news {
		tools[tool.Name] = tool
	}
	c.tools.Store(&tools)
	return tools
}

// Close ends the client at once. Its open workflows fail with [ErrClosed], and the
// cluster aborts what is left of them when the lease expires.
func (c *Client) Close() {
	c.cancel(ErrClosed)
	<-c.stopped
}

// Tools lists the tools that the cluster had at Dial, by name. Do not change them.
func (c *Client) Tools() []*api.Tool {
	return slices.SortedFunc(maps.Values(*c.tools.Load()), func(a, b *api.Tool) int { return cmp.Compare(a.Name, b.Name) })
}

// Lease returns the id of the worker's lease, or 0 while it is taking a new one.
func (c *Client) Lease() uint64 { return c.link.Load().lease }

// Outcome says what became of a workflow id, whoever ran it. The answer is never
// stale, so it waits while no gateway can reach a leader.
func (c *Client) Outcome(ctx context.Context, id string) (*api.Outcome, error) {
	resp, err := c.ask(ctx, func() *api.Request {
		return &api.Request{Body: &api.Request_Outcome{Outcome: &api.GetOutcomeRequest{Workflow: id}}}
	})
	return resp.GetOutcome(), err
}

// ask sends a request that is safe to repeat on one stream after another, until it is answered.
func (c *Client) ask(ctx context.Context, request func() *api.Request) (*api.Response, error) {
	for s := (*stream)(nil); ; {
		var err error
		if s, err = c.awaitStream(ctx, s); err != nil {
			return nil, err
		}
		answered := make(chan *api.Response, 1)
		if err := s.send(request(), func(resp *api.Response) { answered <- resp }); err != nil {
			return nil, err
		}
		select {
		case resp := <-answered:
			if err := resp.GetError(); err != nil {
				return nil, err
			}
			return resp, nil
		case <-s.ctx.Done():
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// awaitStream waits until the client has a stream, other than one that is known to have failed.
func (c *Client) awaitStream(ctx context.Context, failed *stream) (*stream, error) {
	for {
		l := c.link.Load()
		if l.stream != nil && l.stream != failed {
			return l.stream, nil
		}
		select {
		case <-l.replaced:
		case <-c.ctx.Done():
			return nil, context.Cause(c.ctx)
		case <-ctx.Done():
			return nil, c.explain(context.Cause(ctx))
		}
	}
}

// explain adds to err why the client has no gateway, if it has none.
func (c *Client) explain(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link.Load().stream != nil || c.lastError == nil {
		return err
	}
	return fmt.Errorf("%w (%v)", err, c.lastError)
}

func (c *Client) track(t *attempt) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.attempts[t] = struct{}{}
}

func (c *Client) forget(t *attempt) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.attempts, t)
}

// advanceAttempts lets every open attempt react to a new link, or to the client's end.
func (c *Client) advanceAttempts() {
	for _, t := range c.openAttempts() {
		t.advance()
	}
}

func (c *Client) openAttempts() []*attempt {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.attempts))
}
