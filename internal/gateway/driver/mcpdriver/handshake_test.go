package mcpdriver

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestACallWhoseHandshakeFailsHasNotBeenSent(t *testing.T) {
	untrusted := httptest.NewUnstartedServer(http.NotFoundHandler())
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	ctx, post := watchPost(t.Context())
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, untrusted.URL, nil)
	if _, err := (&poster{next: &http.Transport{}}).RoundTrip(request); err == nil || post.turnedAway.Load() == nil {
		t.Errorf("it is in doubt after %v", err)
	}
}
