package apiserver

import (
	"context"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"sluice/api"
	"sluice/internal/transport/codec"
	"sluice/internal/transport/httpjson"
	"sluice/internal/transport/wire"
	"sluice/internal/transport/workstream"
)

// streamRequest is how a worker's connection starts.
const streamRequest = "GET " + workstream.Path

// serveStream turns an admitted request into a worker's stream, and serves it until either end hangs up.
func (s *server) serveStream(w http.ResponseWriter, r *http.Request) {
	// A browser lets any page open a WebSocket to any address, but always names the page in
	// Origin. Workers send none, so unlike checkHost this lets them use any name for the gateway.
	if s.Tokens == nil && r.Header.Get("Origin") != "" {
		httpjson.WriteError(w, status.Error(codes.PermissionDenied,
			"a request with an Origin may be a web page's: leave the header out, or start the gateway with --tokens"))
		return
	}
	s.serving.RLock()
	defer s.serving.RUnlock()
	caller := callerOf(r.Context())
	defer caller.closeStream()
	if err := caller.openStream(); err != nil {
		httpjson.WriteError(w, err)
		return
	}
	conn, err := workstream.Accept(w, r)
	if err != nil {
		return // Accept has answered
	}
	if paced, ok := conn.NetConn().(*pacedConn); ok {
		paced.stream.Store(true)
	}
	// The HTTP server has let go of the connection, so it ends with the caller's life and not with the request.
	ctx, endSession := context.WithCancel(context.WithValue(caller.life, callerKey{}, caller))
	connected, disconnect := context.WithCancel(s.life)
	hangUp := func() {
		disconnect()
		endSession()
	}
	defer hangUp()
	context.AfterFunc(connected, conn.Close)
	screened := &screenedConn{Conn: conn, batch: charge{caller: caller}}
	defer screened.batch.release()
	st := &stream{
		session: s.newSession(ctx, caller), conn: screened, connected: connected, hangUp: hangUp,
		maxWait: 2 * s.gateway.Catalog().Runtime.Lease, room: make(chan struct{}, streamRoom),
	}
	st.named, _ = s.checkCluster(r.Header.Get(clusterHeader), r.Header.Get("Authorization")) // admit has refused another's name
	if !caller.Anyone() {
		st.unwritten.caller = caller
	}
	context.AfterFunc(ctx, st.hangUpOnceAnswered)
	st.write(s.welcome(ctx))
	st.read()
	st.hosting.end()
}

// densestBatch is the memory that a batch may take, whatever its size. A batch of short requests can take forty times its size.
const densestBatch = 16 << 20

// screenedConn screens what a worker sends, and mends what it is sent.
type screenedConn struct {
	*workstream.Conn
	batch charge // the last that was read, if admit has counted it
	in    codec.Screened
	out   codec.Mended
}

func (c *screenedConn) Read(m workstream.Message) error {
	c.batch.release()
	if c.in.Message = m.(codec.Message); c.in.Admit == nil {
		c.in.Admit = c.admit
	}
	return c.Conn.Read(&c.in)
}

// admit keeps a token's streams from each decoding a million empty elements at once. Its error ends the stream.
func (c *screenedConn) admit(size, memory int) error {
	if memory <= max(plainGrowth*size, densestBatch) {
		return nil
	}
	return c.batch.addMessage(size, memory)
}

func (c *screenedConn) Write(m workstream.Message) error {
	c.out.Message = m.(codec.Message)
	return c.Conn.Write(&c.out)
}

// awaitStreams returns once every stream has noticed that the gateway's life is over.
func (s *server) awaitStreams() {
	s.serving.Lock()
	defer s.serving.Unlock()
}

func (s *server) welcome(ctx context.Context) *api.Welcome {
	c := s.gateway.Catalog()
	welcome := &api.Welcome{
		Tools: c.ListFor(callerOf(ctx).permits), Shortcuts: map[string]*api.Shortcut{},
		MaxCalls: uint32(c.Runtime.MaxCalls), ClaimsAtBegin: c.Runtime.Claims == "begin", Level: wire.Level,
		RecordsInDatabase: c.Runtime.Records != "",
	}
	for _, tool := range welcome.Tools {
		welcome.Shortcuts[tool.Name] = c.Tools[tool.Name].Shortcut()
	}
	return welcome
}
