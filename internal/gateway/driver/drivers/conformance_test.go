package drivers_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/client/clienttest"
	"sluice/internal/catalog"
	"sluice/internal/catalog/placeholder"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/transport/codec"
	"sluice/internal/transport/wire"
)

// maxWait bounds every wait, generously enough for a busy machine.
const maxWait = time.Minute

// secret reaches every configuration as ${SLUICE_TEST_SECRET}.
const secret = "correct-horse-battery"

var longAgo = time.Unix(1, 0)

// subject is one way of making an effect on a real server.
type subject struct {
	server string // host:port
	// config has a service s at ADDRESS, and a tool act with the argument name.
	// The server refuses a name that starts with "unknown", and quotes it.
	// The service's settings must use ${SLUICE_TEST_SECRET}, or the driver cannot know to redact it.
	config string
	mark   string           // is in the bytes that make a request take effect
	count  func(string) int // how often a name has taken effect
	// once says that it promises exactly once. Otherwise an unanswered request is in doubt.
	once bool
	// greets says that the driver waits for the server before it sends a call.
	greets bool
	// throttle, unless nil, is what a server that gets too many requests does with a new connection.
	throttle func(net.Conn)
}

// conform checks what the relay takes for granted of every driver, and then the two together.
func conform(t *testing.T, start func(*testing.T) subject) {
	for name, check := range map[string]func(*trial){
		"an answered request takes effect once":       answeredRequest,
		"a refusal has no effect and tells no secret": refusal,
		"an unreachable service is safe to retry":     unreachable,
		"nothing is sent after the deadline":          pastTheDeadline,
		"silence ends at the deadline":                silentService,
		"a slow greeting takes none of the time-out":  slowGreeting,
		"throttling is heard at the first step":       throttledAtOnce,
		"a lost request is not answered":              func(t *trial) { lost(t, lostRequest) },
		"a lost reply is not resent by the driver":    func(t *trial) { lost(t, lostReply) },
		"a late request lands before its resend":      func(t *trial) { lateRequest(t, true) },
		"a late request lands after its resend":       func(t *trial) { lateRequest(t, false) },
		"a cluster sends only what commits":           commitAndAbort,
		"a cluster outlives a lost request":           func(t *trial) { throughCluster(t, lostRequest) },
		"a cluster outlives a lost reply":             func(t *trial) { throughCluster(t, lostReply) },
		"a cluster outlives a late request":           func(t *trial) { throughCluster(t, late) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t)
			check(&trial{T: t, subject: s, link: newLink(t, s.server)})
		})
	}
}

// trial is one check of one subject.
type trial struct {
	*testing.T
	subject
	link *link
}

func (t *trial) configAt(address string) string {
	return strings.ReplaceAll(t.config, "ADDRESS", address)
}

// request makes the same request each time it is called, as a relay's resends do.
type request func(deadline time.Time) driver.Answer

func (t *trial) request(address, name string) request {
	tools, d := open(t.T, t.configAt(address))
	tool := tools.Tools["act"]
	arguments, _ := json.Marshal(client.Args{"name": name, "row": client.Args{"n": 1}})
	call := &driver.Call{Tool: tool, Arguments: arguments, Key: "key-1"}
	step, value := driver.Step{Call: call}, []byte(`{"n":1}`)
	if tool.Records != nil {
		step = driver.Step{Records: tool.Records, Key: name, Op: &wire.Op{Kind: wire.Op_PUT, Value: value}}
	}
	batch := &driver.Batch{Lane: "lane", Grant: 1, Intents: []driver.Intent{{Number: 1, ID: 1, Key: call.Key, Steps: []driver.Step{step}}}}
	return func(deadline time.Time) driver.Answer {
		switch {
		case tool.Tier == catalog.Bufferable && tool.Decider() != "":
			verdicts, answer := d.(driver.Decider).Decide(t.Context(), deadline, batch)
			if answer.Kind == driver.Done && verdicts[0].Kind != wire.Verdict_ACCEPTED {
				answer.Kind, answer.Reason = driver.Refused, verdicts[0].Reason
			}
			return answer
		case tool.Records != nil:
			return d.Store(t.Context(), deadline, tool.Records, []driver.Write{{Key: name, Value: value}})
		}
		return d.Send(t.Context(), deadline, call)
	}
}

// resends reports whether the relay may repeat a request without asking first.
func (t *trial) resends() bool { return t.once && !strings.Contains(t.config, `dedupe = "lookup"`) }

// ask repeats a request for as long as that is safe, and it has no answer.
func (t *trial) ask(r request) (answer driver.Answer) {
	t.Helper()
	await(t.T, func() bool {
		answer = r(time.Now().Add(maxWait))
		return answer.Kind != driver.Retry && (answer.Kind != driver.NoAnswer || !t.resends())
	})
	return answer
}

// strike repeats a request until it has met a fault, which must leave it unanswered.
func (t *trial) strike(r request, f fault) {
	t.Helper()
	var answer driver.Answer
	t.link.arm(f, t.mark)
	await(t.T, func() bool {
		answer = r(time.Now().Add(maxWait))
		return t.link.struck()
	})
	t.want(answer, driver.NoAnswer)
}

func (t *trial) want(answer driver.Answer, kind driver.Kind) {
	t.Helper()
	if answer.Kind != kind || (answer.Reason == "") != (kind == driver.Done) || strings.Contains(fmt.Sprintf("%s %s", answer.Reason, answer.Value), secret) {
		t.Fatalf("got kind %d with %q and %s, want kind %d", answer.Kind, answer.Reason, answer.Value, kind)
	}
}

func (t *trial) wantCount(name string, want int) {
	t.Helper()
	if got := t.count(name); got != want {
		t.Fatalf("%s took effect %d times, want %d", name, got, want)
	}
}

// resend expects to hear that an effect is done, which a write to a record may show as a mismatch.
func (t *trial) resend(r request) {
	t.Helper()
	if answer := t.ask(r); answer.Kind != driver.Mismatch || answer.Version != 1 {
		t.want(answer, driver.Done)
	}
	t.wantCount("a", 1)
}

func answeredRequest(t *trial) {
	r := t.request(t.link.address, "a")
	t.want(t.ask(r), driver.Done)
	t.wantCount("a", 1)
	if t.resends() {
		t.resend(r)
	}
}

func refusal(t *trial) {
	name := "unknown-" + secret
	t.want(t.ask(t.request(t.link.address, name)), driver.Refused)
	t.wantCount(name, 0)
}

func unreachable(t *trial) {
	t.want(t.request("127.0.0.1:1", "a")(time.Now().Add(maxWait)), driver.Retry)

	r := t.request(t.link.address, "a")
	t.link.arm(down, "")
	if answer := r(time.Now().Add(maxWait)); answer.Kind != driver.NoAnswer {
		t.want(answer, driver.Retry)
	}
	t.link.arm(none, "")
	t.want(t.ask(r), driver.Done)
	t.wantCount("a", 1)
}

func pastTheDeadline(t *trial) {
	r := t.request(t.link.address, "a")
	t.want(r(longAgo), driver.Retry)
	t.wantCount("a", 0)
	t.want(t.ask(r), driver.Done)
	t.want(r(longAgo), driver.Retry) // now that it has a connection
	t.wantCount("a", 1)
}

func silentService(t *trial) {
	r := t.request(t.link.address, "a")
	t.link.arm(silence, t.mark)
	await(t.T, func() bool { // on a busy machine, the deadline can come before the request has gone
		answer := r(time.Now().Add(time.Second))
		if answer.Kind != driver.Retry {
			t.want(answer, driver.NoAnswer)
		}
		return answer.Kind == driver.NoAnswer && t.link.struck()
	})
}

func slowGreeting(t *trial) {
	if !t.greets || t.once {
		t.Skip("it has no greeting, or its resend settles a call that was cut short")
	}
	const greeting = time.Second
	t.link.arm(silence, t.mark)
	for timeout := 2 * greeting; ; timeout *= 2 { // on a busy machine, the deadline can come before the request has gone
		r := t.request(t.link.address, "a")
		t.link.slowNext(greeting)
		began := time.Now()
		if answer := r(began.Add(timeout)); answer.Kind != driver.Retry || timeout > maxWait {
			t.want(answer, driver.NoAnswer)
			if waited := time.Since(began); waited < timeout+greeting/2 {
				t.Fatalf("it hung up after %v", waited)
			}
			return
		}
	}
}

func throttledAtOnce(t *trial) {
	if t.throttle == nil {
		t.Skip("its protocol has no such answer")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t.T, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			t.throttle(conn)
			conn.Close()
		}
	}()
	answer := t.request(listener.Addr().String(), "a")(time.Now().Add(maxWait))
	t.want(answer, driver.Retry)
	if !answer.Throttled {
		t.Errorf("%q does not slow the service", answer.Reason)
	}
}

func answer429(conn net.Conn) {
	if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
		_, _ = io.Copy(io.Discard, request.Body)
		fmt.Fprint(conn, "HTTP/1.1 429 Too Many Requests\r\nContent-Length: 0\r\n\r\n")
	}
}

func lost(t *trial, f fault) {
	r := t.request(t.link.address, "a")
	t.strike(r, f)
	if f == lostRequest {
		t.wantCount("a", 0)
	}
	if t.resends() {
		t.resend(r)
	} else if f == lostReply {
		await(t.T, func() bool { return t.count("a") > 0 })
		t.wantCount("a", 1)
	}
}

func lateRequest(t *trial, first bool) {
	r := t.request(t.link.address, "a")
	t.strike(r, late)
	t.wantCount("a", 0)
	if t.resends() && !first {
		t.resend(r)
	}
	t.link.land()
	if t.resends() {
		t.resend(r)
	}
	await(t.T, func() bool { return t.count("a") > 0 })
	t.wantCount("a", 1)
}

func act(name string) []call {
	return []call{{"act", client.Args{"name": name, "row": client.Args{"n": 1}}}}
}

func commitAndAbort(t *trial) {
	c := startCluster(t.T, t.configAt(t.link.address))
	if err := c.run(act("dropped"), func() error { return errSecondThoughts }); err != errSecondThoughts {
		t.Fatal(err)
	}
	must(t.T, c.run(act("kept"), nil))
	c.Drain(t)
	t.wantCount("kept", 1)
	t.wantCount("dropped", 0)
}

func throughCluster(t *trial, f fault) {
	c := startCluster(t.T, t.configAt(t.link.address))
	must(t.T, c.run(act("a"), func() error { t.link.arm(f, t.mark); return nil }))
	if t.once {
		c.Drain(t)
		t.wantCount("a", 1)
	} else if parked := c.awaitParked(); !parked.InDoubt {
		t.Fatalf("it is parked, but not in doubt: %v", parked)
	}
	if !t.link.struck() {
		t.Fatal("the fault never struck")
	}
	if f == late {
		t.link.land()
	}
	if f == lostRequest && !t.once {
		t.wantCount("a", 0)
		return
	}
	await(t.T, func() bool { return t.count("a") > 0 })
	t.wantCount("a", 1)
}

var errSecondThoughts = errors.New("second thoughts")

// cluster is a running Sluice, with an operator.
type cluster struct {
	*clienttest.Sluice
	t     *testing.T
	admin api.AdminClient
}

func startCluster(t *testing.T, config string, settings ...string) *cluster {
	// Long leases, so that a busy machine does not replace a relay and put its effect in doubt.
	settings = append(settings, "claims = 'lazy', lease = '1m', relay_lease = '1m'")
	s := clienttest.Start(t, weaklyStated(t, "runtime = { "+strings.Join(settings, ", ")+" }\n"+config), "*")
	conn, err := codec.Dial(s.Gateway, nil, "")
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return &cluster{s, t, api.NewAdminClient(conn)}
}

type call struct {
	tool      string
	arguments client.Args
}

// run makes calls as one workflow. last, if not nil, runs before the commit.
func (c *cluster) run(calls []call, last func() error) error {
	_, err := c.results(calls, last)
	return err
}

// results gives the placeholders in the arguments the workflow's prefix, once a held call has shown it.
func (c *cluster) results(calls []call, last func() error) (string, error) {
	result, err := client.Run(c.t.Context(), c.Client, client.Workflow{ID: rand.Text()}, func(ctx context.Context, tx *client.Tx) (string, error) {
		var results []string
		prefix := ""
		for _, call := range calls {
			arguments, _ := json.Marshal(call.arguments)
			arguments = bytes.ReplaceAll(arguments, []byte(placeholder.Marker), []byte(placeholder.Marker+prefix))
			value, err := client.Call[json.RawMessage](client.Repeat(ctx), tx, call.tool, json.RawMessage(arguments))
			if err != nil {
				return "", err
			}
			if held, _ := placeholder.Find(string(value)); len(held) > 0 {
				prefix = held[0].Prefix
			}
			results = append(results, string(value))
		}
		if last != nil {
			return strings.Join(results, " "), last()
		}
		return strings.Join(results, " "), nil
	})
	return result.Value, err
}

func (c *cluster) awaitParked() (parked *api.Parked) {
	c.t.Helper()
	await(c.t, func() bool {
		list, err := c.admin.ListParked(c.t.Context(), &api.ListParkedRequest{})
		must(c.t, err)
		if len(list.Parked) > 0 {
			parked = list.Parked[0]
		}
		return parked != nil
	})
	return parked
}

func open(t *testing.T, config string) (*catalog.Catalog, drivers.Driver) {
	t.Helper()
	tools, err := catalog.Parse("config", []byte(config))
	must(t, err)
	d, err := drivers.Open(tools.Services["s"])
	must(t, err)
	t.Cleanup(d.Close)
	return tools, d
}

// wantMistakes checks a configuration against its services, and compares how each mistake starts.
func wantMistakes(t *testing.T, config string, want ...string) {
	t.Helper()
	tools, err := catalog.Parse("config", []byte(config))
	must(t, err)
	if got := drivers.Check(t.Context(), tools); !slices.EqualFunc(got, want, strings.HasPrefix) || strings.Contains(fmt.Sprint(got), secret) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func codeOf(err error) api.Error_Code {
	failure, _ := errors.AsType[*api.Error](err)
	return failure.GetCode()
}

func await(t *testing.T, done func() bool) {
	t.Helper()
	for end := time.Now().Add(2 * maxWait); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("out of timeout")
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
