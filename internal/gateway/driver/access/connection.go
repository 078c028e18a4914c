package access

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/http/httpproxy"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// TLS returns a service's settings, with its ca_file as that is now. A client certificate is read for each connection, so its files can be replaced.
func TLS(service *catalog.Service) *tls.Config {
	a := service.HTTP.Access
	config := &tls.Config{RootCAs: a.CAFile.Read()}
	if a.CertFile == "" {
		config.ClientSessionCache = tls.NewLRUClientSessionCache(0) // which would keep a certificate that has been replaced
		return config
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate, err := tls.LoadX509KeyPair(a.CertFile, a.KeyFile)
		if err != nil {
			return nil, driver.Safe("its cert_file cannot be used: " + err.Error())
		}
		return &certificate, nil
	}
	return config
}

// Proxy returns the one that HTTPS_PROXY and NO_PROXY name for an address, or nil. Plain HTTP passes no proxy, which could resend it.
func Proxy(address *url.URL) (*url.URL, error) {
	config := httpproxy.FromEnvironment()
	config.HTTPProxy = ""
	proxy, err := config.ProxyFunc()(address)
	if err != nil || proxy != nil && proxy.Scheme != "http" {
		return nil, driver.Safe("HTTPS_PROXY must be an http:// URL")
	}
	return proxy, nil
}

// Transport returns one with a service's TLS and proxy.
func Transport(service *catalog.Service) *http.Transport {
	return &http.Transport{
		TLSClientConfig: TLS(service),
		Proxy:           func(r *http.Request) (*url.URL, error) { return Proxy(r.URL) },
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if err == nil && service.HTTP.URL.Scheme == "https" {
				conn = UnderTLS(conn)
			}
			return conn, err
		},
	}
}

// Unpooled returns a transport that makes a connection for each request.
func Unpooled(service *catalog.Service) http.RoundTripper { return unpooled{service} }

type unpooled struct{ service *catalog.Service }

func (u unpooled) RoundTrip(request *http.Request) (*http.Response, error) {
	transport := Transport(u.service)
	transport.DisableKeepAlives = true
	return transport.RoundTrip(request)
}

// Wrap returns a transport that adds the token to each request. A nil Bearer returns next.
func (b *Bearer) Wrap(next http.RoundTripper) http.RoundTripper {
	if b == nil {
		return next
	}
	return bearing{b, next}
}

type bearing struct {
	*Bearer
	next http.RoundTripper
}

func (b bearing) RoundTrip(request *http.Request) (*http.Response, error) {
	deadline, _ := request.Context().Deadline()
	token, err := b.Token(request.Context(), deadline)
	if err != nil {
		return nil, err
	}
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", token.Header)
	response, err := b.next.RoundTrip(request)
	if err == nil {
		name, _ := request.Context().Value(requestKey{}).(Request)
		b.Answered(name, token, response.StatusCode)
	}
	return response, err
}
