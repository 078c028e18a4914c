package httpjson

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/transport/codec"
)

const (
	prefix       = "/v1/"
	maxBodyBytes = 4 << 20
)

// Handler is an http.Handler and a grpc.ServiceRegistrar. Register every service
// before serving.
type Handler struct {
	methods map[string]method // by path
	origins http.CrossOriginProtection
}

type method struct {
	service any
	handler grpc.MethodHandler
}

// New returns a Handler with no methods.
func New() *Handler { return &Handler{methods: map[string]method{}} }

// RegisterService adds the unary methods of a service. It panics if another service
// has a method of the same name.
func (h *Handler) RegisterService(desc *grpc.ServiceDesc, impl any) {
	for _, m := range desc.Methods {
		if _, taken := h.methods[prefix+m.MethodName]; taken {
			panic("httpjson: two methods are named " + m.MethodName)
		}
		h.methods[prefix+m.MethodName] = method{impl, m.Handler}
	}
}

// ServeHTTP calls a method, with the request's headers as incoming gRPC metadata.
func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m, ok := h.methods[r.URL.Path]
	switch {
	case !ok:
		paths := strings.Join(slices.Sorted(maps.Keys(h.methods)), ", ")
		WriteError(w, api.Errorf(api.Error_NOT_FOUND, "no method at %q; there are %s", r.URL.Path, paths))
	case r.Method != http.MethodPost:
		w.Header().Set("Allow", http.MethodPost)
		write(w, http.StatusMethodNotAllowed, api.Errorf(api.Error_INVALID, "%s takes POST, not %s", r.URL.Path, r.Method))
	case h.origins.Check(r) != nil: // or any web page could steer a cluster on localhost
		write(w, http.StatusForbidden, api.Errorf(api.Error_INVALID, "a browser's cross-origin request is not allowed"))
	default:
		m.serve(w, r)
	}
}

func (m method) serve(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		WriteError(w, api.Errorf(api.Error_TOO_LARGE, "the body is over the limit of %d bytes", maxBodyBytes))
		return
	} else if refusal, refused := errors.AsType[*api.Error](err); refused {
		WriteError(w, refusal)
		return
	} else if err != nil {
		WriteError(w, api.Errorf(api.Error_INVALID, "reading the body: %v", err))
		return
	}
	md := make(metadata.MD, len(r.Header))
	for name, values := range r.Header {
		md.Set(name, values...)
	}
	decode := func(req any) error { return Unmarshal(body, req.(proto.Message)) }
	resp, err := m.handler(m.service, metadata.NewIncomingContext(r.Context(), md), decode, nil)
	if err != nil {
		WriteError(w, err)
		return
	}
	write(w, http.StatusOK, resp.(proto.Message))
}

var httpStatuses = map[api.Error_Code]int{
	api.Error_INVALID:           http.StatusBadRequest,
	api.Error_UNKNOWN_TOOL:      http.StatusBadRequest,
	api.Error_TOO_LARGE:         http.StatusRequestEntityTooLarge,
	api.Error_ID_REUSED:         http.StatusConflict,
	api.Error_NOT_FOUND:         http.StatusNotFound,
	api.Error_SEALED:            http.StatusConflict,
	api.Error_REFUSED:           http.StatusConflict,
	api.Error_SERVICE_FAILED:    http.StatusBadGateway,
	api.Error_OVERLOADED:        http.StatusTooManyRequests,
	api.Error_LEASE_LOST:        http.StatusConflict,
	api.Error_DEADLINE:          http.StatusGatewayTimeout,
	api.Error_DEADLOCK:          http.StatusConflict,
	api.Error_REQUESTED:         http.StatusConflict,
	api.Error_DENIED:            http.StatusConflict,
	api.Error_REFUSED_AT_COMMIT: http.StatusConflict,
	api.Error_SUSPENDED:         http.StatusConflict,
	api.Error_FAILED:            http.StatusConflict,
	api.Error_FORGOTTEN:         http.StatusGone,
	api.Error_EXTERNAL_WRITE:    http.StatusConflict,
	api.Error_UNAVAILABLE:       http.StatusServiceUnavailable,
}

// WriteError answers with an api.Error or a gRPC status.
func WriteError(w http.ResponseWriter, err error) {
	e, code := classify(err)
	if e.RetryAfterMs > 0 {
		w.Header().Set("Retry-After", strconv.Itoa((int(e.RetryAfterMs)+999)/1000))
	}
	if code == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	write(w, code, e)
}

func classify(err error) (*api.Error, int) {
	e, ok := errors.AsType[*api.Error](codec.FromStatus(err))
	if !ok {
		e = &api.Error{Message: status.Convert(err).Message()}
	}
	switch code := status.Code(err); {
	case code == codes.Unauthenticated:
		return e, http.StatusUnauthorized
	case code == codes.PermissionDenied:
		return e, http.StatusForbidden
	case code == codes.Unimplemented:
		return e, http.StatusNotImplemented
	case httpStatuses[e.Code] != 0:
		return e, httpStatuses[e.Code]
	case code == codes.Unavailable || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		return api.Errorf(api.Error_UNAVAILABLE, "%s", e.Message), http.StatusServiceUnavailable
	}
	return e, http.StatusInternalServerError
}

func write(w http.ResponseWriter, code int, m proto.Message) {
	body := append(Marshal(m), '\n')
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body))) // so that a flush completes the answer
	w.WriteHeader(code)
	_, _ = w.Write(body) // fails only if the caller has gone
}
