package node_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"

	"sluice/api"
	"sluice/client"
	"sluice/internal/codec"
	"sluice/internal/replica"
)

func TestPlainFramesPassTheSameDoor(t *testing.T) {
	as := guarded(t)
	for _, visit := range []struct {
		holder string
		want   codes.Code
		tools  int
	}{
		{"nobody", codes.Unauthenticated, 0}, {"guesser", codes.Unauthenticated, 0},
		{"viewer", codes.PermissionDenied, 0}, {"operator", codes.PermissionDenied, 0},
		{"ann's reader", codes.OK, 1}, {"eve", codes.OK, 2}, {"eve", codes.ResourceExhausted, 0},
	} {
		c := as[visit.holder]
		conn, err := tls.Dial("tcp", c.gateways[0], c.clientTLS())
		must(t, err)
		defer conn.Close()
		frames, welcome, answers := codec.NewFrames(conn), &api.Welcome{}, &api.WorkResponse{}
		must(t, frames.WriteHello(c.token))
		must(t, frames.Read(welcome))
		if codes.Code(welcome.Status) != visit.want || len(welcome.Tools) != visit.tools {
			t.Errorf("%s is told %v", visit.holder, welcome)
		}
		_ = frames.Write(&api.WorkRequest{Requests: []*api.Request{heartbeat(0)}}) // Read says why not
		if err := frames.Read(answers); (err == nil) != (visit.want == codes.OK) {
			t.Errorf("%s carries on, and gets %v, %v", visit.holder, answers, err)
		}
	}
}

const keyed = "schema = { type = 'object', properties.key = { type = 'string' } }\n"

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
	conn, err := net.Dial("tcp", c.gateways[0])
	must(t, err)
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(patience)))
	frames := codec.NewFrames(conn)
	must(t, frames.WriteHello(""))
	must(t, frames.Read(&api.Welcome{}))
	empty := &api.WorkRequest{Requests: slices.Repeat([]*api.Request{{Id: 1}}, 1000)} // each gets an error
	for err == nil {
		err = frames.Write(empty)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the gateway still waits to write")
	}
}
