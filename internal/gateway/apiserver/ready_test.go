package apiserver

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"sluice/internal/gateway"
	"sluice/internal/replica/health"
)

func serverThatIs(verdict health.Verdict) *server {
	g := new(gateway.Gateway)
	g.Health = func() (health.Verdict, time.Duration) { return verdict, 3 * time.Second }
	return &server{gateway: g}
}

func TestOnlyASickGatewayIsNotReady(t *testing.T) {
	var verdict health.Verdict
	for second, want := range []int{http.StatusOK, http.StatusOK, http.StatusServiceUnavailable} {
		verdict.Observe(time.Duration(second)*time.Second, time.Second, 0)
		answer := httptest.NewRecorder()
		serverThatIs(verdict).ready(answer, httptest.NewRequest(http.MethodGet, "/ready", nil))
		if answer.Code != want {
			t.Errorf("after %d s of slowness, the status is %d", second, answer.Code)
		}
	}
}

// The gateway has no leader client, so it would panic if a stranger's request went to the log.
func TestReadinessIsAnsweredFromTheLastProbeAndNotFromTheLog(t *testing.T) {
	for since, want := range map[*time.Time]int{
		nil:                             http.StatusOK,
		new(time.Now().Add(-time.Hour)): http.StatusServiceUnavailable,
	} {
		s, answer := serverThatIs(health.Verdict{}), httptest.NewRecorder()
		s.probingSince.Store(since)
		s.ready(answer, httptest.NewRequest(http.MethodGet, "/ready", nil))
		if answer.Code != want {
			t.Errorf("with a probe unanswered since %v, the status is %d", since, answer.Code)
		}
	}
}
