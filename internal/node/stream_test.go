package node_test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gorilla/websocket"

	"sluice/api"
	"sluice/client"
	"sluice/internal/replica"
	"sluice/internal/transport/workstream"
)

func TestAStreamNeedsAWorkersTokenWithRoomLeft(t *testing.T) {
	as := guarded(t)
	for _, visit := range []struct {
		holder         string
		refusal, tools int
	}{
		{"nobody", http.StatusUnauthorized, 0}, {"guesser", http.StatusUnauthorized, 0},
		{"viewer", http.StatusForbidden, 0}, {"operator", http.StatusForbidden, 0},
		{"ann's reader", 0, 1}, {"eve", 0, 2}, {"eve", http.StatusTooManyRequests, 0},
	} {
		l := as[visit.holder].line()
		if httpStatus(l.refusal) != visit.refusal || len(l.welcome.Tools) != visit.tools {
			t.Errorf("%s is told %v, %v", visit.holder, l.refusal, l.welcome)
		}
		if answer, err := l.attempt(heartbeat(0)); (err == nil) != (visit.refusal == 0) {
			t.Errorf("%s carries on, and gets %v, %v", visit.holder, answer, err)
		}
	}
}

func TestWithoutTokensAWebPageGetsNoStreamButAWorkerMayUseAnyName(t *testing.T) {
	t.Parallel()
	c := start(t)
	dialer := websocket.Dialer{NetDial: func(string, string) (net.Conn, error) { return net.Dial("tcp", c.gateways[0]) }}
	for origin, want := range map[string]int{
		"": http.StatusSwitchingProtocols, "http://gateway.example": http.StatusForbidden, "null": http.StatusForbidden,
	} {
		header := http.Header{}
		if origin != "" {
			header.Set("Origin", origin)
		}
		conn, response, err := dialer.Dial("ws://gateway.example"+workstream.Path, header)
		if err == nil {
			conn.Close()
		}
		if response == nil || response.StatusCode != want {
			t.Errorf("the Origin %q got %v, %v", origin, response, err)
		}
	}
}

func TestAMessageOverTheLimitEndsTheStream(t *testing.T) {
	t.Parallel()
	asked := &api.GetOutcomeRequest{Workflow: strings.Repeat("w", workstream.MaxMessageBytes)}
	if _, err := start(t).line().attempt(&api.Request{Body: &api.Request_Outcome{Outcome: asked}}); err == nil {
		t.Error("it was answered")
	}
}

const keyed = "schema.type = 'object'\nschema.properties.key.type = 'string'\n"

func TestANotedCallIsShownAndDeliveredAndABadOneFailsAtOnce(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.configure("[tools.note]\n", "[tools.note]\n"+keyed)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	result, err := client.Run(t.Context(), c.dial(c.gateways[0]), client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		if _, err := client.Call[any](ctx, tx, "note", client.Args{"key": "a/b"}); err == nil {
			t.Error("a bad name was accepted")
		}
		_, err := client.Call[any](ctx, tx, "note", client.Args{"key": "a"})
		c.await("the timeline has the call", func() bool {
			return c.curl("GetTimeline", "{'workflow':'w'}").Get(`events.#(resource=="seat/a").result`).Str == "HELD"
		})
		return nil, err
	})
	must(t, err)
	c.drain()
	if seen, _ := c.shop.seen(); len(seen) != 1 || result.Repairs > 0 {
		t.Errorf("the shop saw %q after %d repairs", seen, result.Repairs)
	}
}

func TestAPeerThatNeverReadsIsHungUpOn(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.configure("\nlease = '1m'", "\nlease = '1s'")
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	ctx, cancel := context.WithTimeout(t.Context(), maxWait)
	defer cancel()
	l := c.lineTo(ctx, c.gateways[0])
	must(t, l.refusal)
	empty := &api.WorkRequest{Requests: slices.Repeat([]*api.Request{{Id: 1}}, 1000)} // each gets an error
	for l.Write(empty) == nil {
	}
	if ctx.Err() != nil {
		t.Error("the gateway still waits to write")
	}
}
