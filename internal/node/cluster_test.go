package node_test

import (
	"context"
	"crypto/tls"
	_ "embed"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/gjson"
	"google.golang.org/grpc"

	"sluice/client"
	"sluice/internal/catalog"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/transport/codec"
)

//go:embed testdata/sluice.toml
var tools string

const maxWait = time.Minute

// cluster is three replicas and two gateways, seen only from outside.
type cluster struct {
	t        testing.TB
	shop     *shop
	gateways []string
	stops    []func() // of the gateways

	text   string // the configuration
	config node.GatewayConfig
	token  string // what requests show

	beforeGateways func() // is called, if set, once launch has started the replicas
}

// start takes lines for the configuration's [runtime]. Its leases outlast any busy machine.
func start(t testing.TB, runtime ...string) *cluster {
	c := prepare(t, runtime...)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c
}

// prepare returns a cluster whose config may be changed before it is launched.
func prepare(t testing.TB, runtime ...string) *cluster {
	c := &cluster{t: t, shop: newShop()}
	server := &httptest.Server{Listener: c.listen(), Config: &http.Server{Handler: c.shop}}
	server.Start()
	t.Cleanup(server.Close)
	c.text = "[runtime]\nclaims = 'lazy'\nlease = '1m'\nrelay_lease = '5s'\n" + strings.Join(runtime, "\n") + "\n" + strings.ReplaceAll(tools, "SHOP", server.URL)
	c.config.Dev = true
	c.configure()
	return c
}

// configure sets the catalog of the gateways to come. It takes pairs of old and new text.
func (c *cluster) configure(changes ...string) {
	var err error
	c.config.Catalog, err = catalog.Parse("sluice.toml", []byte(strings.NewReplacer(changes...).Replace(c.text)))
	must(c.t, err)
}

// launch starts the replicas, the first of them on a given disk, and the gateways.
func (c *cluster) launch(common replica.Config, first vfs.FS) (stopReplicas []func()) {
	listeners, replicas := map[uint64]net.Listener{}, map[uint64]string{}
	for id := uint64(1); id <= 3; id++ {
		listeners[id] = c.listen()
		replicas[id] = listeners[id].Addr().String()
	}
	for id := uint64(1); id <= 3; id++ {
		config := common
		config.ID, config.Peers, config.Listener, config.TLS = id, replicas, listeners[id], c.config.TLS
		config.FS, config.Dir, config.CacheBytes, config.Logger = vfs.NewMem(), "data", 1<<20, slog.New(slog.DiscardHandler)
		if id == 1 {
			config.FS = first
		}
		stopReplicas = append(stopReplicas, c.serve(func(ctx context.Context) error { return node.RunReplica(ctx, config) }))
	}
	c.config.Replicas, c.gateways, c.stops = replicas, nil, nil
	if c.beforeGateways != nil {
		c.beforeGateways()
	}
	c.addGateway()
	c.addGateway()
	return stopReplicas
}

// open lets a restored or recovered cluster take work, and waits until each gateway has heard of that.
func (c *cluster) open() {
	c.t.Helper()
	c.await("the cluster is open", func() bool { return c.curl("Resolve", "{'action':'OPEN'}").Get("code").Str == "NOT_FOUND" })
	for i := range c.gateways {
		c.await("a gateway has heard of that", func() bool { return !strings.Contains(c.curlAt(i, "Signal", "{}").Raw, "sluice open") })
	}
}

func (c *cluster) addGateway() {
	config := c.config
	config.Listener = c.listen()
	c.gateways = append(c.gateways, config.Listener.Addr().String())
	c.stops = append(c.stops, c.serve(func(ctx context.Context) error { return node.RunGateway(ctx, config) }))
}

func (c *cluster) listen() net.Listener {
	if fakeListen != nil {
		return fakeListen()
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(c.t, err)
	return listener
}

func (c *cluster) serve(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	t := c.t
	running.Go(func() {
		if err := run(ctx); err != nil {
			t.Error(err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func (c *cluster) dial(gateways ...string) *client.Client {
	ctx, cancel := context.WithTimeout(c.t.Context(), maxWait)
	defer cancel()
	worker, err := client.Dial(ctx, client.Config{Gateways: gateways, TLS: c.clientTLS(), Token: c.token, Dialer: fakeDial})
	must(c.t, err)
	c.t.Cleanup(worker.Close)
	return worker
}

func (c *cluster) clientTLS() *tls.Config {
	if c.config.TLS == nil {
		return nil
	}
	return &tls.Config{RootCAs: c.config.TLS.RootCAs}
}

func (c *cluster) connect(address string) *grpc.ClientConn {
	var options []grpc.DialOption
	if fakeDial != nil {
		options = append(options, grpc.WithContextDialer(fakeDial))
	}
	conn, err := codec.Dial(address, c.clientTLS(), c.token, options...)
	must(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

// response is the body of an HTTP response.
type response struct {
	gjson.Result
	t      testing.TB
	status int
	header http.Header
}

// curl posts JSON, in which ' stands for ", to the first gateway.
func (c *cluster) curl(method, body string) response {
	c.t.Helper()
	return c.curlAt(0, method, body)
}

func (c *cluster) curlAt(gateway int, method, body string) response {
	c.t.Helper()
	web, scheme := http.Client{Timeout: maxWait}, "http://"
	if secure := c.clientTLS(); secure != nil { // offering HTTP/2, as curl does
		web.Transport, scheme = &http.Transport{TLSClientConfig: secure, ForceAttemptHTTP2: true, DisableKeepAlives: true}, "https://"
	}
	request, err := http.NewRequest(http.MethodPost, scheme+c.gateways[gateway]+"/v1/"+method, strings.NewReader(doubleQuotes(body)))
	must(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	r, err := web.Do(request)
	must(c.t, err)
	defer r.Body.Close()
	text, err := io.ReadAll(r.Body)
	must(c.t, err)
	return response{gjson.ParseBytes(text), c.t, r.StatusCode, r.Header}
}

// resolveAfterTimeout resolves a listed effect as soon as its service can no longer be at work on it.
func (c *cluster) resolveAfterTimeout(action string, parked gjson.Result) {
	c.t.Helper()
	var r response
	c.await("its time-out has passed", func() bool {
		r = c.curl("Resolve", "{'action':'"+action+"','effect':"+parked.Get("effect").Raw+",'round':"+parked.Get("round").Raw+"}")
		return !strings.Contains(r.Get("message").Str, "may still be running")
	})
	r.has("code", "")
}

func doubleQuotes(text string) string { return strings.ReplaceAll(text, "'", `"`) }

// has takes paths, each followed by the value that must be there.
func (r response) has(pairs ...string) response {
	r.t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		if r.Get(pair[0]).String() != pair[1] {
			r.t.Fatalf("%s is not %s in %d %.1000s", pair[0], pair[1], r.status, r.Raw)
		}
	}
	return r
}

// fails checks for an error that names something.
func (r response) fails(status int, code, names string) {
	r.t.Helper()
	if r.status != status || r.Get("code").Str != code || !strings.Contains(r.Get("message").Str, names) {
		r.t.Errorf("got %d %.500s, want %d %s naming %s", r.status, r.Raw, status, code, names)
	}
}

// attempt is an open attempt, as curl would drive it.
type attempt struct {
	*cluster
	gateway int
	id      string
	prefix  string        // of its placeholders
	calls   *atomic.Int64 // how many of this run's have been answered
}

// named returns an attempt that has not begun.
func (c *cluster) named(workflow string) attempt {
	return attempt{cluster: c, id: "'workflow':'" + workflow + "','attempt':1", calls: new(atomic.Int64)}
}

func (c *cluster) begin(workflow string) attempt {
	c.t.Helper()
	t := c.named(workflow)
	t.prefix = t.send("Begin", "").has("outcome.state", "OPEN").Get("placeholder_prefix").Str
	return t
}

func (t attempt) send(method, more string) response {
	t.t.Helper()
	r := t.curlAt(t.gateway, method, "{"+strings.TrimSuffix(t.id+","+more, ",")+"}")
	if r.Get("answer").Exists() {
		t.calls.Add(1)
	} else if r.Get("repair").Exists() {
		t.calls.Store(0)
	}
	return r
}

// count is the member of a commit that accounts for the run's calls.
func (t attempt) count() string { return fmt.Sprintf("'calls':%d", t.calls.Load()) }

func (t attempt) call(tool, arguments string) response {
	t.t.Helper()
	return t.send("Call", "'tool':'"+tool+"','arguments':"+t.own(arguments))
}

// own gives the placeholders in text the attempt's prefix.
func (t attempt) own(text string) string {
	return strings.ReplaceAll(text, "{{sluice:", "{{sluice:"+t.prefix)
}

func (t attempt) commit() response {
	t.t.Helper()
	return t.send("Commit", t.count())
}

// once commits a workflow of one call.
func (c *cluster) once(workflow, tool, arguments string) {
	c.t.Helper()
	t := c.begin(workflow)
	t.call(tool, arguments)
	t.commit().has("outcome.state", "COMMITTED")
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for start := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > maxWait {
			c.t.Fatalf("gave up waiting until %s: %s", what, c.status().Raw)
		}
	}
}

// status asks the last gateway, which no test stops.
func (c *cluster) status() response { return c.curlAt(1, "GetStatus", "{}") }

func (c *cluster) drain() {
	c.t.Helper()
	c.await("nothing is owed", func() bool {
		c.curlAt(1, "GetOutcome", "{'workflow':'any'}") // the status alone may be old
		return c.status().Get("held_effects").Int() == 0
	})
}

// delivered checks all the effects so far, in any order.
func (c *cluster) delivered(want ...string) (inOrder []string) {
	c.t.Helper()
	c.drain()
	got, _ := c.shop.seen()
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		c.t.Fatalf("the shop saw %q, want %q", got, want)
	}
	return got
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// switchboard returns an address that leads to the first gateway, and a function
// that stops that gateway and makes the address lead to the second.
func (c *cluster) switchboard() (address string, switchOver func()) {
	listener := c.listen()
	c.t.Cleanup(func() { listener.Close() })
	var target atomic.Int32
	pipe := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := dialTCP(c.gateways[target.Load()]); err != nil {
				in.Close()
			} else {
				go pipe(in, out)
				go pipe(out, in)
			}
		}
	}()
	return listener.Addr().String(), func() {
		target.Store(1)
		c.stops[0]()
	}
}
