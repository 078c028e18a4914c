package front

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"sluice/api"
	"sluice/internal/codec"
)

// framed is a transport without gRPC: see api.Hello.
type framed struct {
	*codec.Frames
	conn   net.Conn
	hangUp context.CancelFunc
	// A write has between one and two leases. A worker that reads nothing for that long has no use for its stream.
	lease   time.Duration
	renewed time.Time // when the write deadline was last moved
}

func (f *framed) Recv() (*api.WorkRequest, error) {
	batch := &api.WorkRequest{}
	return batch, f.Read(batch)
}

func (f *framed) Send(batch *api.WorkResponse) error {
	if time.Since(f.renewed) > f.lease {
		f.renewed = time.Now()
		_ = f.conn.SetWriteDeadline(f.renewed.Add(2 * f.lease)) // fails only if it is closed
	}
	err := f.Write(batch)
	if err != nil {
		f.hangUp()
	}
	return err
}

// serveFrames returns once the listener is closed and the gateway's life has ended every connection.
func (s *server) serveFrames(listener net.Listener) error {
	var open sync.WaitGroup
	defer open.Wait()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		open.Go(func() { s.serveFramed(conn) })
	}
}

func (s *server) serveFramed(conn net.Conn) {
	ctx, hangUp := context.WithCancel(s.life)
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	f := &framed{Frames: codec.NewFrames(conn), conn: conn, hangUp: hangUp, lease: s.gateway.Catalog().Runtime.Lease}
	_ = conn.SetDeadline(time.Now().Add(greetingTimeout)) // fails only if it is closed
	hello, err := f.ReadHello()
	if err != nil {
		return
	}
	if ctx, err = s.admit(ctx, "Work", hello.Authorization); err == nil {
		defer callerOf(ctx).closeStream()
		err = callerOf(ctx).openStream()
	}
	if err != nil {
		refusal := status.Convert(err)
		_ = f.Write(&api.Welcome{Status: uint32(refusal.Code()), Message: refusal.Message()})
		return
	}
	if f.Write(s.welcome(ctx)) == nil && conn.SetDeadline(time.Time{}) == nil {
		s.work(ctx, f)
	}
}

func (s *server) welcome(ctx context.Context) *api.Welcome {
	c := s.gateway.Catalog()
	welcome := &api.Welcome{
		Tools: c.ListFor(callerOf(ctx).permits), Shortcuts: map[string]*api.Shortcut{},
		MaxCalls: uint32(c.Runtime.MaxCalls), ClaimsAtBegin: c.Runtime.Claims == "begin",
	}
	for _, tool := range welcome.Tools {
		welcome.Shortcuts[tool.Name] = c.Tools[tool.Name].Shortcut()
	}
	return welcome
}
