package httpdriver

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/socket"
)

func TestServicesShareABudgetOfFiles(t *testing.T) {
	const files, inFlight, open = 16, 12, 14
	arrived, answer := make(chan struct{}), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		arrived <- struct{}{}
		<-answer
	}))
	defer server.Close()
	address, _ := url.Parse(server.URL)
	shared := &pools{Budget: socket.NewBudget(files)}
	get := func(from *http1, timeout time.Duration) error {
		_, err := from.roundTrip(t.Context(), time.Now().Add(timeout), &request{method: http.MethodGet, target: "/"})
		return err
	}

	idle := 0
	for range 2 {
		service := newHTTP1(&catalog.Service{Concurrency: 100, HTTP: catalog.HTTP{URL: address}}, shared)
		defer service.close()
		var requests sync.WaitGroup
		for range inFlight {
			requests.Go(func() {
				if err := get(service, time.Minute); err != nil {
					t.Error(err)
				}
			})
			<-arrived
		}
		if err := get(service, 80*time.Millisecond); !errors.Is(err, errNotSent) || !errors.Is(err, socket.ErrNoFiles) {
			t.Errorf("one request too many ended with %v", err)
		}
		for range inFlight {
			answer <- struct{}{}
		}
		requests.Wait()
	}
	for _, service := range shared.all {
		idle += service.idlers()
	}
	if idle != open {
		t.Errorf("%d connections are open", idle)
	}
}
