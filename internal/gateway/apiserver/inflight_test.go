package apiserver

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/auth"
	"sluice/internal/transport/httpjson"
)

func TestATokensRequestsInFlightAreBoundedInBytes(t *testing.T) {
	c := &caller{Caller: &auth.Caller{Name: "small", Role: auth.Worker, MaxOpen: 1}}
	first, second := &charge{caller: c}, &charge{caller: c}
	if err := first.add(2 * leastInFlight); err != nil {
		t.Fatalf("one request alone is refused: %v", err)
	}
	if err := second.add(1); asError(err).Code != api.Error_OVERLOADED {
		t.Errorf("a second request gets %v", err)
	}
	body := &chargedBody{ReadCloser: io.NopCloser(strings.NewReader("{}")), charge: charge{caller: c}}
	if _, err := io.ReadAll(body); !errors.As(err, new(*api.Error)) {
		t.Errorf("an HTTP request gets %v", err)
	}
	first.release()
	if err := second.add(1); err != nil {
		t.Errorf("once the first has ended, another gets %v", err)
	}
	second.release()
	if left := c.inFlight.Load(); left != 0 {
		t.Errorf("%d bytes are still counted", left)
	}
}

func TestLargeHTTPBodiesCountForWhatTheyTake(t *testing.T) {
	c := &caller{Caller: &auth.Caller{Name: "small", Role: auth.Worker, MaxOpen: 10}}
	for i := range 10 {
		body := &chargedBody{ReadCloser: io.NopCloser(strings.NewReader(`{"input":"` + strings.Repeat("x", 2<<20) + `"}`)), charge: charge{caller: c}}
		text, err := io.ReadAll(body)
		if err == nil {
			request := new(api.SubmitRequest)
			err = body.decode(request, func(any) error { return httpjson.Unmarshal(text, request) })
		}
		if err != nil {
			t.Fatalf("beside %d requests of 2 MiB, another gets %v", i, err)
		}
	}
}

// Each of these has 200 kB, and takes over 10 MB for as long as it waits.
func TestEmptyElementsCountWhateverTheTokensMaxOpen(t *testing.T) {
	request := &api.Request{Body: &api.Request_Commit{Commit: &api.CommitRequest{Steps: slices.Repeat([]*api.HistoryStep{{}}, 100_000)}}}
	for _, maxOpen := range []int{1, 50_000} {
		c := &caller{Caller: &auth.Caller{Name: "some", Role: auth.Worker, MaxOpen: maxOpen}}
		st, held := &stream{named: true, session: &session{caller: c}, sending: true}, 0
		for range 100 {
			if _, ok := st.hold(request); ok {
				held++
			}
		}
		if held == 0 || held > 20 {
			t.Errorf("with a max_open of %d, %d requests may wait", maxOpen, held)
		}
	}
}

func TestATokensRequestsInFlightFitInItsGatewaysMemory(t *testing.T) {
	const composeNode, largeMachine = 1748 << 20, 64 << 30
	admitted := func(memory int64) (bytes int64) {
		c := &caller{Caller: &auth.Caller{Name: "agents", Role: auth.Worker, MaxOpen: 50_000}, memory: memory}
		for (&charge{caller: c}).add(1<<20) == nil {
			bytes += 1 << 20
		}
		return bytes
	}
	if small, large := admitted(composeNode), admitted(largeMachine); small > composeNode/4 || large < 50_000*inFlightPerAttempt {
		t.Errorf("the default max_open allows %d MiB on a small node, and %d MiB on a large one", small>>20, large>>20)
	}
}
