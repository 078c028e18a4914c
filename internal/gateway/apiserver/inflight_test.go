package apiserver

import (
	"errors"
	"io"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/auth"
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
