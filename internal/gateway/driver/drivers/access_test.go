package drivers_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/client"
	"sluice/client/clienttest"
	"sluice/internal/gateway/driver"
)

// carrier grants tokens, and takes only the latest.
type carrier struct {
	granted, booked atomic.Int32
	valid           atomic.Value
}

func (c *carrier) grant(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	if r.FormValue("client_secret") != "the-right-secret" || r.FormValue("scope") != "ship" || r.FormValue("audience") != "api" {
		w.WriteHeader(http.StatusUnauthorized)
		fmt.Fprintf(w, `{"error":"invalid_client","error_description":%q}`, r.FormValue("client_secret"))
		return
	}
	token := fmt.Sprint("token-number-", c.granted.Add(1))
	c.valid.Store("Bearer " + token)
	fmt.Fprintf(w, `{"access_token":%q,"token_type":"Bearer","expires_in":"3599"}`, token)
}

func (c *carrier) guard(w http.ResponseWriter, r *http.Request, next http.Handler) {
	if got := r.Header.Get("Authorization"); got != c.valid.Load() {
		w.WriteHeader(http.StatusUnauthorized)
		fmt.Fprintf(w, `{"error":"unknown %s"}`, got)
		return
	}
	next.ServeHTTP(w, r)
}

func (c *carrier) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.guard(w, r, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c.booked.Add(1)
		fmt.Fprintf(w, `{"ok":%q}`, r.Header.Get("Authorization"))
	}))
}

func (c *carrier) oauth(t *testing.T, secret string) string {
	provider := httptest.NewServer(http.HandlerFunc(c.grant))
	t.Cleanup(provider.Close)
	return fmt.Sprintf("oauth = { url = %q, client_id = 'us', client_secret = %q, scopes = ['ship'], params.audience = 'api' }\n", provider.URL, secret)
}

func serviceAt(url, more string) string {
	return fmt.Sprintf("[services.s]\nurl = %q\ntimeout = '1m'\ndone = '2xx'\nrefused.has = ['error']\n%s\n[tools.act]\nservice = 's'\nrequest.path = '/'\n", url, more)
}

func serve(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func writeFile(t *testing.T, path, text string) string {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestARejectedTokenIsRenewedAndRefusesNothing(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(c *carrier, login string) string{
		"HTTP": func(c *carrier, login string) string { return serviceAt(serve(t, c), login) },
		"MCP": func(c *carrier, login string) string {
			config := serveStateless(t, map[string]any{"type": "object"}, func() error { c.booked.Add(1); return nil }, c.guard)
			return strings.Replace(config, `headers.Authorization = "${SLUICE_TEST_SECRET}"`, login, 1)
		},
	} {
		c := new(carrier)
		send := sender(t, configure(c, c.oauth(t, "the-right-secret")))
		send("a", driver.Done, "ok")
		send("b", driver.Done, "ok")
		c.valid.Store("revoked")
		send("c", driver.Retry, "401")
		send("c", driver.Done, "ok")
		if c.granted.Load() != 2 || c.booked.Load() != 3 {
			t.Errorf("%s: %d tokens and %d bookings", name, c.granted.Load(), c.booked.Load())
		}
	}
}

func TestATokenFileIsReadAgainAndNoAnswerShowsIt(t *testing.T) {
	t.Parallel()
	c, path := new(carrier), filepath.Join(t.TempDir(), "token")
	send := sender(t, serviceAt(serve(t, c), fmt.Sprintf("token_file = %q", writeFile(t, path, "the-first-token\n"))))
	c.valid.Store("Bearer the-first-token")
	send("a", driver.Done, `{"ok":"Bearer {{`)
	c.valid.Store("Bearer the-second-token")
	send("b", driver.Retry, "unknown Bearer [secret]")
	writeFile(t, path, "\ufeffthe-second-token\r\n")
	tools, d := open(t, serviceAt(serve(t, c), fmt.Sprintf("token_file = %q", path)))
	for _, token := range []string{"the-second-token", "the-third-token"} {
		c.valid.Store("Bearer " + token)
		for began := time.Now(); d.Send(t.Context(), began.Add(maxWait), &driver.Call{Tool: tools.Tools["act"], Arguments: []byte("{}")}).Kind != driver.Done; time.Sleep(time.Millisecond) {
			if time.Since(began) > maxWait {
				t.Fatalf("%s was never sent", token)
			}
		}
		writeFile(t, path, "the-third-token")
	}
}

func TestAWrongClientSecretIsNamedAndNotShown(t *testing.T) {
	t.Parallel()
	c := new(carrier)
	config := serviceAt(serve(t, c), c.oauth(t, "the-wrong-secret"))
	const want = `its OAuth server answered 401 "invalid_client"`
	sender(t, config)("a", driver.Retry, want)
	tools, d := open(t, config)
	if got := fmt.Sprint(d.Check(t.Context(), tools)); got != "[services.s: "+want+"]" {
		t.Errorf("the check says %s", got)
	}
}

// serveTLS returns a server, and the line with which a service trusts it.
func serveTLS(t *testing.T, config *tls.Config, handler http.HandlerFunc) (*httptest.Server, string) {
	server := httptest.NewUnstartedServer(handler)
	server.TLS, server.EnableHTTP2 = config, true
	config.NextProtos = []string{"h2", "http/1.1"}
	server.StartTLS()
	t.Cleanup(server.Close)
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	return server, fmt.Sprintf("ca_file = %q\n", writeFile(t, filepath.Join(t.TempDir(), "ca.pem"), string(authority)))
}

func TestEachConnectionHasTheLatestClientCertificate(t *testing.T) {
	t.Parallel()
	server, trust := serveTLS(t, &tls.Config{ClientAuth: tls.RequireAnyClientCert}, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close")
		fmt.Fprintf(w, "%q", r.TLS.PeerCertificates[0].Subject.CommonName)
	})
	for _, http2 := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "client.pem")
		send := sender(t, serviceAt(server.URL, fmt.Sprintf("%scert_file = %q\nhttp2 = %t", trust, path, http2)))
		send("a", driver.Retry, "cert_file cannot be used")
		for _, name := range []string{"first", "second"} {
			writeFile(t, path, selfSigned(t, name))
			send("a", driver.Done, name)
			if http2 { // whose connection stays
				break
			}
		}
	}
}

func selfSigned(t *testing.T, name string) string {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, keyErr := x509.MarshalPKCS8PrivateKey(private)
	if err != nil || keyErr != nil {
		t.Fatal(err, keyErr)
	}
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})) + string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
}

func TestACallWithNoKeyTakesNoConnectionThatMayBeClosing(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		dedupe, keepAlive string
		connections       int
	}{{"key", "", 1}, {"key", "timeout=1, max=100", 2}, {"none", "", 2}} {
		var clients sync.Map
		url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Keep-Alive", test.keepAlive)
			_, isKnown := clients.LoadOrStore(r.RemoteAddr, true)
			fmt.Fprint(w, isKnown)
		}))
		send := sender(t, serviceAt(url, fmt.Sprintf("dedupe = %q", test.dedupe)))
		send("a", driver.Done, "false")
		time.Sleep(600 * time.Millisecond) // the idle time is what is tested
		send("b", driver.Done, fmt.Sprint(test.connections == 1))
	}
}

func TestTheGuidesCarrierIsBookedOnceForEachWorkflowThoughItsTokensExpire(t *testing.T) {
	guide, err := os.ReadFile("../../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(guide), "### Logging in")
	_, config, _ := strings.Cut(section, "```toml")
	config, _, _ = strings.Cut(config, "```")
	c, routes := new(carrier), http.NewServeMux()
	routes.HandleFunc("/oauth/token", c.grant)
	routes.Handle("/shipments", c)
	t.Setenv("CARRIER_SECRET", "the-right-secret")
	sluice := clienttest.Start(t, strings.ReplaceAll(config, "https://api.carrier.example", serve(t, routes)))
	for i := range 3 {
		_, err := client.Run(t.Context(), sluice.Client, client.Workflow{ID: fmt.Sprint(i)}, func(ctx context.Context, tx *client.Tx) (any, error) {
			return client.Call[any](ctx, tx, "book", map[string]string{"order": fmt.Sprint(i)})
		})
		if err != nil {
			t.Fatal(err)
		}
		sluice.Drain(t)
		c.valid.Store("expired")
	}
	if c.booked.Load() != 3 || c.granted.Load() != 3 {
		t.Errorf("%d bookings with %d tokens", c.booked.Load(), c.granted.Load())
	}
}

func TestARejectedCertificateLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	server, trust := serveTLS(t, &tls.Config{ClientAuth: tls.RequireAndVerifyClientCert}, func(http.ResponseWriter, *http.Request) {
		t.Error("a request has arrived")
	})
	path := writeFile(t, filepath.Join(t.TempDir(), "client.pem"), selfSigned(t, "stranger"))
	login := fmt.Sprintf("%scert_file = %q\n", trust, path)
	overMCP := strings.Replace(mcpConfig, `"http://ADDRESS"`, fmt.Sprintf("%q\n%s", server.URL, login), 1)
	for _, config := range []string{serviceAt(server.URL, login), serviceAt(server.URL, login+"http2 = true"), overMCP} {
		send := sender(t, config)
		for range 10 {
			send("a", driver.Retry, "cannot connect")
		}
	}
}

func TestAServicesOwnQueryKeepsAParameterWithASemicolon(t *testing.T) {
	t.Parallel()
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprintf(w, "%q", r.URL.Query().Get("sig")) }))
	sender(t, serviceAt(url+"?sig=a;b", ""))("a", driver.Done, "a;b")
}

func TestA429HadNoEffectUnlessItsServiceDeclaresOtherwise(t *testing.T) {
	t.Parallel()
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTooManyRequests) }))
	sender(t, serviceAt(url, ""))("a", driver.Retry, "429")
	sender(t, serviceAt(url, "retry_statuses = []"))("a", driver.NoAnswer, "429")
	sender(t, serviceAt(url, "in_doubt.status = [429]"))("a", driver.NoAnswer, "429")
}
