package stub

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"sluice/internal/lab/workload"
)

// openDoor runs a door to the stub at a URL until the test ends, and returns its own.
func openDoor(t *testing.T, url string) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan error, 1)
	go func() { done <- ServeDoor(t.Context(), l, strings.TrimPrefix(url, "http://")) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return "http://" + l.Addr().String()
}

func TestDoorsShareOneStub(t *testing.T) {
	url := serve(t, newServer(t, workload.Email, testWorkload(t, "")))
	mail := func(url, key string) string {
		request, _ := http.NewRequest(http.MethodPost, url+"/mails", strings.NewReader(`{"subject":"order/1","memo":"m"}`))
		request.Header.Set(keyField, key)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK || response.Header.Get("Server-Timing") == "" {
			t.Fatalf("%s with %v: %s", response.Status, response.Header, body)
		}
		return string(body)
	}
	first, second := openDoor(t, url), openDoor(t, url)
	sent := mail(first, "a")
	expectText(t, mail(second, "a"), sent)
	expectText(t, mail(url, "a"), sent)
	if mail(second, "b") == sent {
		t.Error("another key got the same mail")
	}
}
