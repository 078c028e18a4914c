package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/soheilhy/cmux"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gateway/apiserver/console"
	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/gateway/driver/workerdriver"
	"sluice/internal/gateway/scheduler"
	"sluice/internal/transport/auth"
	"sluice/internal/transport/codec"
	"sluice/internal/transport/httpjson"
	"sluice/internal/transport/wire"
)

const (
	greetingTimeout = 10 * time.Second
	readyTimeout    = time.Second
)

// Config says whom a gateway serves, and how it stops.
type Config struct {
	Tokens *auth.Tokens  // nil lets anyone do anything but configure it
	Drain  time.Duration // the longest that it may take to hand its work on; 0 stops at once
	// IdleTimeout is how long an HTTP or gRPC connection may have no request. The default is [auth.DefaultIdleTimeout].
	IdleTimeout time.Duration
	// CheckCatalog refuses an operator's new configuration, though it parses.
	CheckCatalog func(*catalog.Catalog) error
	// ReadID returns the id of the database that a service of such a configuration leads to, or 0 if that has none.
	ReadID func(context.Context, time.Time, *catalog.Service) (id uint64, answered bool)
	// CheckDatabasesDiffer refuses one in which two services lead to one database, as far as those answer.
	CheckDatabasesDiffer func(context.Context, *catalog.Catalog) error
	// Drivers has those of the gateway's services. It may be nil.
	Drivers *drivers.Set
	// Workers is the gateway's driver for hosted functions.
	Workers *workerdriver.Workers
	// Cluster is its name, as in replica.Config.
	Cluster string
	// Dev is for one person's cluster on loopback. Its callers need not name it, and may approve without a token. That saves a first
	// user two steps, and gains no speed. It is off because an id could commit in two clusters, and an agent approve its own payment.
	// `sluice dev` and the test fixtures turn it on. See journal/callers.md.
	Dev bool
	// MemoryBytes is how much the process may have, of which no token may take more than a part. 0 means that it is not known.
	MemoryBytes int64
	// Busy, unless nil, returns the CPU time that the process has used since the last call, divided by its cores.
	Busy func() time.Duration
}

type server struct {
	api.UnimplementedSluiceServer
	Config
	Watch
	gateway          *gateway.Gateway
	kept             atomic.Int64 // bytes, of all tokens: see kept
	life             context.Context
	heartbeatBatcher *heartbeatBatcher
	admitter         *admitter
	sched            *scheduler.Scheduler // for all that a workflow asks, and never for a heartbeat or a refusal
	callers          sync.Map             // from *auth.Caller to *caller
	open             atomic.Int64         // attempts on all sessions
	refused          waitingList          // at the bound on those
	serving          sync.RWMutex         // read-locked by each open stream

	declaring sync.Mutex // so that workers which start together make one version of the configuration

	drains       atomic.Bool
	probingSince atomic.Pointer[time.Time] // set while the log has not answered a probe
}

// Serve answers on listener until stop ends and the gateway has drained.
func Serve(stop context.Context, g *gateway.Gateway, sched *scheduler.Scheduler, listener net.Listener, config Config, watch Watch) error {
	ctx, drained := context.WithCancel(context.WithoutCancel(stop))
	defer drained()
	group, ctx := errgroup.WithContext(ctx)
	admitter := &admitter{started: time.Now()}
	s := &server{Config: config, Watch: watch, gateway: g, life: ctx, sched: sched, admitter: admitter, heartbeatBatcher: &heartbeatBatcher{life: ctx, gateway: g, admitter: admitter, sched: sched}}
	s.IdleTimeout = cmp.Or(s.IdleTimeout, auth.DefaultIdleTimeout)
	defer context.AfterFunc(stop, func() {
		if s.Drain > 0 {
			s.drain()
		}
		drained()
	})()

	rpc := grpc.NewServer(append(codec.ServerOptions(), pingCallers(g.Catalog().Runtime, s.IdleTimeout), grpc.InTapHandle(s.admitRPC),
		grpc.MaxHeaderListSize(auth.MaxHeaderBytes), grpc.ChainUnaryInterceptor(codec.StatusInterceptor, pacedCalls(sched.Yield)))...)
	s.register(guarded{ServiceRegistrar: rpc, protobuf: true, catalog: g.Catalog})
	web := auth.HTTPServer(s.routes(), s.IdleTimeout)
	web.ConnContext = withPeer

	port := cmux.New(&pacedAccepts{Listener: listener, yield: sched.Yield})
	port.SetReadTimeout(greetingTimeout)
	// Workers do not queue behind a flood of HTTP requests: their leases would expire meanwhile.
	streamListener := port.Match(cmux.PrefixMatcher(streamRequest + " "))
	rpcListener, webListener := port.Match(cmux.HTTP2()), port.Match(cmux.Any())
	group.Go(func() error { return web.Serve(streamListener) })
	group.Go(func() error { return rpc.Serve(chargedListener{rpcListener}) })
	group.Go(func() error { return web.Serve(pacedRequests{webListener, sched.Yield}) })
	group.Go(port.Serve)
	group.Go(s.heartbeatBatcher.run)
	group.Go(func() error { return s.probe(ctx) })
	group.Go(func() error { return s.runAdmitter(ctx) })
	<-ctx.Done()
	cause := context.Cause(ctx)
	listener.Close()
	rpc.Stop()
	web.Close()
	_ = group.Wait() // all say that they were closed
	s.awaitStreams()
	if errors.Is(cause, context.Canceled) {
		return nil
	}
	return cause
}

func (s *server) register(registrar grpc.ServiceRegistrar) {
	api.RegisterSluiceServer(registrar, s)
	api.RegisterAdminServer(registrar, admin{gateway: s.gateway, checkCatalog: s.CheckCatalog, readID: s.ReadID,
		checkDatabasesDiffer: s.CheckDatabasesDiffer, dev: s.Dev, Watch: s.Watch})
}

func (s *server) routes() http.Handler {
	json := httpjson.New()
	s.register(guarded{ServiceRegistrar: json, catalog: s.gateway.Catalog})
	routes := http.NewServeMux()
	routes.Handle("/v1/", s.checkHost(s.admitHTTP(awaitPickups(json, s.gateway.Catalog().Runtime.Budget))))
	routes.Handle(streamRequest, s.admitHTTP(http.HandlerFunc(s.serveStream)))
	routes.Handle("GET /metrics", s.checkHost(s.admitHTTP(s.metrics())))
	routes.Handle("GET "+console.Path, s.checkHost(console.Handler()))
	routes.Handle("GET /{$}", http.RedirectHandler(console.Path, http.StatusFound))
	routes.HandleFunc("GET /health", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("GET /ready", s.ready)
	return routes
}

// ready says whether a majority of the replicas can be reached, and new work is welcome. Anyone
// may ask, so it goes by the gateway's own probes, and puts nothing in the log.
func (s *server) ready(w http.ResponseWriter, _ *http.Request) {
	if s.draining() {
		http.Error(w, errDraining.Message, http.StatusServiceUnavailable)
		return
	}
	if since := s.probingSince.Load(); since != nil && time.Since(*since) > readyTimeout {
		http.Error(w, "no leader with a majority can be reached", http.StatusServiceUnavailable)
		return
	}
	if s.lacksTokens() {
		http.Error(w, wire.NeedsTokens, http.StatusServiceUnavailable)
		return
	}
	if s.gateway.Sick() {
		http.Error(w, "this gateway is sick: it is much slower than the others", http.StatusServiceUnavailable)
		return
	}
	// These fail no probe. Every gateway would fail it, and none would be left for other services' workflows, or to take a new configuration.
	for _, obstacle := range s.Drivers.Obstacles() {
		fmt.Fprintln(w, "warning:", obstacle)
	}
}

// asError gives any failure the API's form.
func asError(err error) *api.Error {
	if typed, ok := errors.AsType[*api.Error](err); ok {
		return typed
	}
	return api.Errorf(api.Error_UNAVAILABLE, "this gateway cannot answer: %v", err)
}
