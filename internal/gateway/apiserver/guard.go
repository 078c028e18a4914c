package apiserver

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"sluice/api"
	"sluice/internal/gateway/run"
	"sluice/internal/transport/account"
	"sluice/internal/transport/auth"
	"sluice/internal/transport/httpjson"
	"sluice/internal/transport/wire"
)

// caller is a token, and what it has open on this gateway.
type caller struct {
	*auth.Caller
	life      context.Context        // ends with the gateway, or when the token is removed or narrowed
	permits   func(tool string) bool // Caller.Permits, bound once
	unary     *session               // its attempts that belong to no stream
	attempts  atomic.Int64
	refused   waitingList // at its bound on attempts
	streams   atomic.Int64
	inFlight  atomic.Int64  // bytes: see charge
	kept      atomic.Int64  // bytes: see kept
	keptByAll *atomic.Int64 // the same for all tokens
	memory    int64         // Config.MemoryBytes
	decoding  sync.Mutex    // see plainJSONBytes
}

type callerKey struct{}

// callerOf panics for a request that did not come through admit.
func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

var anyone = &auth.Caller{}

// callerWith returns the same caller for a token for as long as that is valid.
func (s *server) callerWith(token *auth.Caller) *caller {
	if known, ok := s.callers.Load(token); ok {
		return known.(*caller)
	}
	life, end := context.WithCancel(s.life)
	c := &caller{Caller: token, life: life, permits: token.Permits, memory: s.MemoryBytes, keptByAll: &s.kept}
	c.unary = s.newSession(run.ForToken(life, token.Fingerprint()), c)
	if known, raced := s.callers.LoadOrStore(token, c); raced {
		end()
		return known.(*caller)
	}
	context.AfterFunc(token.Valid(), func() {
		end()
		s.callers.Delete(token)
	})
	return c
}

// admit is the one way in: every request passes it before its body is read. Its error is a gRPC status.
func (s *server) admit(ctx context.Context, method, authorization, cluster string) (context.Context, error) {
	token := anyone
	if s.Tokens != nil {
		token = s.Tokens.Find(authorization)
	}
	switch {
	case s.Tokens == nil && auth.HasToken(authorization):
		// Its workflow ids start with its token's name on other gateways, so each could commit once more here.
		return nil, status.Error(codes.Unauthenticated, "this gateway was started without --tokens, so it cannot tell whose token that is")
	case s.lacksTokens():
		return nil, status.Error(codes.Unavailable, wire.NeedsTokens)
	case token == nil:
		return nil, status.Error(codes.Unauthenticated, "this gateway needs a bearer token that it knows")
	case !token.May(method):
		return nil, status.Errorf(codes.PermissionDenied, "token %s is a %s's, and may not call %.40q", token.Name, token.Role, method)
	}
	if s.Tokens == nil && usesOwnRights[method] {
		if err := checkAccount(ctx); err != nil {
			return nil, status.Errorf(codes.PermissionDenied, "%v. A gateway without --tokens takes %s only from its own account: "+
				"run the command under that account, or start the gateway with --tokens", err, method)
		}
	}
	if named, err := s.checkCluster(cluster, authorization); err != nil {
		return nil, err
	} else if !named && startsWork[method] {
		return nil, status.Error(codes.PermissionDenied, s.errUnnamed().Message)
	}
	if why := s.gateway.Inert(); why != nil && !suitsACopy(method) {
		return nil, status.Error(codes.PermissionDenied, why.Error())
	}
	return context.WithValue(ctx, callerKey{}, s.callerWith(token)), nil
}

// usesOwnRights has the methods by which a caller chooses what the nodes run, read or connect to.
var usesOwnRights = map[string]bool{"Configure": true, "AddHome": true}

// checkAccount stands in for an operator's token.
func checkAccount(ctx context.Context) error {
	from, ok := peer.FromContext(ctx)
	if !ok {
		return errors.New("the caller's address is not known")
	}
	return account.CheckCaller(from.LocalAddr, from.Addr)
}

// withPeer gives the requests of an HTTP connection what gRPC gives its own.
func withPeer(ctx context.Context, conn net.Conn) context.Context {
	return peer.NewContext(ctx, &peer.Peer{Addr: conn.RemoteAddr(), LocalAddr: conn.LocalAddr()})
}

// lacksTokens reports whether other gateways have been given tokens since this one joined without.
func (s *server) lacksTokens() bool { return s.Tokens == nil && s.gateway.View.Status().GetHasTokens() }

// suitsACopy reports whether a method may be called while the cluster is inert. A stream then takes only heartbeats.
func suitsACopy(method string) bool {
	viewer := auth.Caller{Role: auth.Viewer}
	return viewer.May(method) || method == "Work" || method == "Configure" || method == "AddHome" || method == "Upgrade"
}

func (s *server) admitRPC(ctx context.Context, call *tap.Info) (context.Context, error) {
	header := func(name string) string { return strings.Join(call.Header.Get(name), ",") }
	return s.admit(ctx, path.Base(call.FullMethodName), header("authorization"), header(clusterHeader))
}

func (s *server) admitHTTP(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, err := s.admit(r.Context(), path.Base(r.URL.Path), r.Header.Get("Authorization"), r.Header.Get(clusterHeader))
		if err != nil {
			httpjson.WriteError(w, err)
			return
		}
		w.Header().Set(clusterHeader, s.Cluster) // for the console, which means the cluster that it has shown
		body := &chargedBody{ReadCloser: r.Body, charge: charge{caller: callerOf(ctx)}}
		defer body.release()
		r = r.WithContext(context.WithValue(ctx, bodyKey{}, body))
		r.Body = body
		next.ServeHTTP(w, r)
	})
}

// checkHost keeps web pages away from a gateway that has no tokens. With tokens, a page has none to show.
func (s *server) checkHost(next http.Handler) http.Handler {
	if s.Tokens != nil {
		return next
	}
	return auth.OwnHostOnly(next, "start the gateway with --tokens")
}

// reserveAttempt counts a Begin against the token's bound until release. Attempts that resume
// after a gateway is lost get twice the room, and no more, since an incarnation is the caller's word.
func (c *caller) reserveAttempt(workflow string, resumed bool) error {
	if c.Anyone() {
		return nil
	}
	if !resumed && !c.hasRoomToKeepMore() {
		return c.errKeepsTooMuch()
	}
	others, limit := c.countAttempts(+1)-1, int64(c.Latest().MaxOpen)
	if resumed && others < 2*limit || !resumed && c.refused.admits(workflow, others, limit) {
		return nil
	}
	c.countAttempts(-1)
	return api.Errorf(api.Error_OVERLOADED, "token %s has %d workflows open on this gateway already", c.Name, limit)
}

// countAttempts counts nothing without tokens.
func (c *caller) countAttempts(n int64) int64 {
	if c.Anyone() {
		return 0
	}
	return c.attempts.Add(n)
}

// openStream must be followed by closeStream, even if it fails.
func (c *caller) openStream() error {
	if limit := c.Latest().MaxStreams; c.streams.Add(1) > int64(limit) && !c.Anyone() {
		return api.Errorf(api.Error_OVERLOADED, "token %s has %d streams open on this gateway already", c.Name, limit)
	}
	return nil
}

func (c *caller) closeStream() { c.streams.Add(-1) }
