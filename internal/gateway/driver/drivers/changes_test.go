package drivers_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"sluice/internal/gateway/driver"
)

func TestANewAuthorityIsTrustedWithNoRestart(t *testing.T) {
	t.Parallel()
	server, trust := serveTLS(t, &tls.Config{}, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `"ok"`) })
	path, _ := strconv.Unquote(strings.TrimSpace(strings.TrimPrefix(trust, "ca_file = ")))
	authority, _ := os.ReadFile(path)
	writeFile(t, path, selfSigned(t, "the old one"))
	send := sender(t, serviceAt(server.URL, trust))
	send("a", driver.Retry, "certificate")
	writeFile(t, path, string(authority))
	send("a", driver.Done, "ok")
}

func TestAConnectionThatGetsA503IsNotUsedAgain(t *testing.T) {
	t.Parallel()
	var retired sync.Map
	var moved atomic.Bool
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !moved.Load() {
			retired.Store(r.RemoteAddr, true)
		} else if _, isOld := retired.Load(r.RemoteAddr); isOld {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, `"ok"`)
	}))
	send := sender(t, serviceAt(url, "dedupe = 'key'\nretry_statuses = [503]"))
	send("a", driver.Done, "ok")
	moved.Store(true)
	send("b", driver.Retry, "503")
	send("b", driver.Done, "ok")
}

func TestASecretCanGoByBasicAsItIs(t *testing.T) {
	t.Parallel()
	const secret = "a+secret/with=signs"
	provider := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if _, given, _ := r.BasicAuth(); given != secret {
			w.WriteHeader(http.StatusUnauthorized)
		}
		fmt.Fprint(w, `{"access_token":"the-only-token","token_type":"Bearer"}`)
	}))
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `"ok"`) }))
	oauth := fmt.Sprintf("oauth = { url = %q, client_id = 'us', client_secret = %q, raw_basic = ", provider, secret)
	sender(t, serviceAt(url, oauth+"false }"))("a", driver.Retry, "OAuth server answered 401")
	sender(t, serviceAt(url, oauth+"true }"))("a", driver.Done, "ok")
}
