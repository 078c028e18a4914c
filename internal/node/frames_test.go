package node_test

import (
	"crypto/tls"
	"testing"

	"google.golang.org/grpc/codes"

	"sluice/api"
	"sluice/internal/codec"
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
