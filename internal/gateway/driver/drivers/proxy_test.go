package drivers_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
)

// The name is reserved, and only the proxy knows where it leads.
func TestHTTPSGoesThroughTheProxyOfTheEnvironment(t *testing.T) {
	const host = "carrier.invalid"
	identity := selfSigned(t, host)
	certificate, err := tls.X509KeyPair([]byte(identity), []byte(identity))
	if err != nil {
		t.Fatal(err)
	}
	server, trust := serveTLS(t, &tls.Config{Certificates: []tls.Certificate{certificate}}, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `"ok"`) })
	proxy := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Host != host+":443" || r.Header.Get("Proxy-Authorization") != "Basic dXM6cHc=" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		service, err := net.Dial("tcp", server.Listener.Addr().String())
		client, _, hijackErr := http.NewResponseController(w).Hijack()
		if err != nil || hijackErr != nil {
			t.Error(err, hijackErr)
			return
		}
		fmt.Fprint(client, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(service, client); service.Close() }()
		_, _ = io.Copy(client, service)
		client.Close()
	}))
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", "")
	t.Setenv("HTTPS_PROXY", proxy)
	sender(t, serviceAt("https://"+host, trust))("a", driver.Retry, "the proxy answered 407")
	t.Setenv("HTTPS_PROXY", strings.Replace(proxy, "//", "//us:pw@", 1))
	for _, more := range []string{"", "http2 = true"} {
		sender(t, serviceAt("https://"+host, trust+more))("a", driver.Done, "ok")
	}
}
