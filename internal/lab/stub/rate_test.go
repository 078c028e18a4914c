package stub

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"sluice/internal/lab/workload"
)

func TestRequestsBeyondTheRateGet429(t *testing.T) {
	w := &workload.Workload{Services: map[string]workload.Service{workload.Carrier: {Rate: 0.001}}}
	s, err := NewServer(workload.Carrier, w, 1, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Finish()
	for _, want := range []int{http.StatusOK, http.StatusTooManyRequests} {
		got := httptest.NewRecorder()
		s.ServeHTTP(got, httptest.NewRequest("GET", "/quote", nil))
		if got.Code != want || (got.Header().Get("Retry-After") == "1") != (want != http.StatusOK) {
			t.Errorf("got %d with %v, and not %d", got.Code, got.Header(), want)
		}
	}
}
