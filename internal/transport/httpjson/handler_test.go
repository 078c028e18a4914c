package httpjson_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/transport/codec"
	"sluice/internal/transport/httpjson"
)

type service struct {
	api.UnimplementedSluiceServer
	api.UnimplementedAdminServer
}

func (service) Call(_ context.Context, r *api.CallRequest) (*api.CallResponse, error) {
	return &api.CallResponse{Answer: &api.Answer{
		Kind: api.Answer_OK, ValueJson: r.ArgumentsJson, Tag: 7, OrderIndependent: true, Receipt: []byte("r"), Waits: []*api.ServiceWait{{}},
	}}, nil
}

func (service) GetOutcome(ctx context.Context, r *api.GetOutcomeRequest) (*api.Outcome, error) {
	switch r.Workflow {
	case "busy":
		return nil, fmt.Errorf("wrapped: %w", &api.Error{Code: api.Error_OVERLOADED, Message: "full", Retryable: true, RetryAfterMs: 1500})
	case "status":
		return nil, codec.ToStatus(api.Errorf(api.Error_ID_REUSED, "other input"))
	case "secret":
		return nil, status.Error(codes.Unauthenticated, "no token")
	case "bug":
		return nil, errors.New("oops")
	case "header":
		return &api.Outcome{ResultJson: metadata.ValueFromIncomingContext(ctx, "authorization")[0]}, nil
	}
	return &api.Outcome{}, nil
}

func (service) ListWorkflows(context.Context, *api.ListWorkflowsRequest) (*api.ListWorkflowsResponse, error) {
	return &api.ListWorkflowsResponse{Workflows: []*api.Workflow{{Waits: []*api.Wait{{Resource: "a"}, {Resource: "b"}}}}}, nil
}

func handler() http.Handler {
	h := httpjson.New()
	api.RegisterSluiceServer(h, service{})
	api.RegisterAdminServer(h, service{})
	return h
}

func serve(h http.Handler, method, path, body string, header ...string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, path, strings.NewReader(body))
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	w := httptest.NewRecorder()
	h.ServeHTTP(w, r)
	return w
}

func TestRequests(t *testing.T) {
	for _, tc := range []struct {
		name, method, body string
		status             int
		want               string
	}{
		{"JSON is inlined and SDK fields hidden", "Call", `{"arguments": {"n": 12345678901234567890, "s": "<"}}`, 200,
			`{"answer":{"kind":"OK","value":{"n":12345678901234567890,"s":"<"}}}`},
		{"an empty body, and a zero enum", "GetOutcome", ``, 200, `{"state":"UNKNOWN","attempt":0,"epoch":0,"declined":false,"unchecked":[]}`},
		{"a workflow's waits are shown", "ListWorkflows", `{}`, 200, `"waits":[{"resource":"a","for_ms":0},{"resource":"b","for_ms":0}]`},
		{"headers are metadata", "GetOutcome", `{"workflow":"header"}`, 200, `"result":"Bearer t"`},
		{"unknown field", "Call", `{"arguments_json": "{}"}`, 400, `unknown field \"arguments_json\"`},
		{"hidden field", "Call", `{"made": []}`, 400, `unknown field \"made\"`},
		{"wrong type", "Call", `{"attempt": -1}`, 400, `field \"attempt\" must be a uint32`},
		{"wrong enum", "Resolve", `{"action": "SHRUG"}`, 400, `GIVE_UP`},
		{"trailing text", "Call", `{} {}`, 400, `not a JSON object`},
		{"too large", "Call", strings.Repeat(" ", 5<<20), 413, `TOO_LARGE`},
		{"unknown method", "Work", ``, 404, `/v1/Begin`},
		{"a wrapped error", "GetOutcome", `{"workflow":"busy"}`, 429, `{"code":"OVERLOADED","message":"full","retryable":true,"retry_after_ms":1500}`},
		{"an error in a status", "GetOutcome", `{"workflow":"status"}`, 409, `ID_REUSED`},
		{"a bare status", "GetOutcome", `{"workflow":"secret"}`, 401, `"no token"`},
		{"any other error", "GetOutcome", `{"workflow":"bug"}`, 500, `"oops"`},
	} {
		t.Run(tc.name, func(t *testing.T) {
			w := serve(handler(), "POST", "/v1/"+tc.method, tc.body, "Authorization", "Bearer t")
			if w.Code != tc.status || !strings.Contains(w.Body.String(), tc.want) {
				t.Errorf("got %d %s, want %d with %s", w.Code, w.Body, tc.status, tc.want)
			}
		})
	}
}

func TestRetryAfterRoundsUp(t *testing.T) {
	if got := serve(handler(), "POST", "/v1/GetOutcome", `{"workflow":"busy"}`).Header().Get("Retry-After"); got != "2" {
		t.Errorf("Retry-After is %q, want 2", got)
	}
}

func TestBrowsersCannotBeTricked(t *testing.T) {
	if w := serve(handler(), "GET", "/v1/GetOutcome", ""); w.Code != 405 {
		t.Errorf("GET got %d", w.Code)
	}
	if w := serve(handler(), "POST", "/v1/GetOutcome", "", "Sec-Fetch-Site", "cross-site"); w.Code != 403 {
		t.Errorf("a cross-site POST got %d", w.Code)
	}
}

// FuzzRequest checks that any body gets a JSON answer that is not a server error,
// and that whatever is accepted survives being written and read again.
func FuzzRequest(f *testing.F) {
	f.Add(`{"workflow":"w","attempt":1,"tool":"get","arguments":{"a":[1,"\u00e9",null]}}`)
	f.Add(`{"workflow":"w","scope":["a/","b"],"input":null,"lease":"18446744073709551615"}`)
	f.Add(`{"effect":3,"action":"GIVE_UP","result":1e400}`)
	f.Add("{\"arguments\":\"\xff\"}")
	f.Add(`null`)
	h := handler()
	f.Fuzz(func(t *testing.T, body string) {
		if w := serve(h, "POST", "/v1/Call", body); w.Code >= 500 || !json.Valid(w.Body.Bytes()) {
			t.Fatalf("got %d %s", w.Code, w.Body)
		}
		for _, m := range []proto.Message{&api.BeginRequest{}, &api.CallRequest{}, &api.ResolveRequest{}} {
			if httpjson.Unmarshal([]byte(body), m) != nil {
				continue
			}
			again := m.ProtoReflect().New().Interface()
			if err := httpjson.Unmarshal(httpjson.Marshal(m), again); err != nil || !proto.Equal(m, again) {
				t.Fatalf("%v came back as %v, %v", m, again, err)
			}
		}
	})
}
