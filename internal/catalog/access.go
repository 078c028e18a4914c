package catalog

import (
	"crypto/x509"
	"net/url"
	"os"
	"strings"
)

// Access is how a gateway and a service on HTTP know each other, apart from fixed headers.
type Access struct {
	OAuth             *OAuth         // may be nil
	TokenFile         string         // holds a bearer token, and may be rewritten
	CertFile, KeyFile string         // a client certificate, likewise
	Roots             *x509.CertPool // nil for the system's
}

// OAuth is the client credentials grant of RFC 6749, section 4.4.
type OAuth struct {
	TokenURL, ClientID, ClientSecret string
	Scopes                           []string
	Params                           url.Values // such as an audience
}

// parseAccess follows the service's url and headers.
func parseAccess(t *table, service *Service) Access {
	a := Access{TokenFile: t.text("token_file", ""), CertFile: t.text("cert_file", ""), Roots: parseRoots(t)}
	a.KeyFile = t.text("key_file", a.CertFile)
	if t.has("oauth") {
		a.OAuth = parseOAuth(t.table("oauth"), service)
	}
	address := service.HTTP.URL
	if a.KeyFile != "" && (a.CertFile == "" || address != nil && address.Scheme == "http") {
		t.failf("cert_file", "a client certificate needs this key, and an https:// url")
	}
	var logins []string
	for _, key := range []string{"oauth", "token_file"} {
		if t.has(key) {
			logins = append(logins, key)
		}
	}
	for name := range service.HTTP.Headers {
		if strings.EqualFold(name, "Authorization") && len(logins) > 0 {
			logins = append(logins, "headers."+name)
		}
	}
	if len(logins) > 1 {
		t.failf(logins[0], "sets the header Authorization, and so does %s; remove one of them", logins[1])
	}
	return a
}

func parseOAuth(t *table, service *Service) *OAuth {
	defer t.finish()
	t.require("url", "client_id", "client_secret")
	o := &OAuth{Scopes: list[string](t, "scopes", nil, "a list of strings"), Params: url.Values{}}
	if address := parseURL(t, service, "http", "https"); address != nil {
		o.TokenURL = address.String()
	}
	o.ClientSecret, _ = expand(t, "client_secret", service)
	credentials := service.Credentials // a result may well have the client's id, as its account's number
	o.ClientID, _ = expand(t, "client_id", service)
	params := t.table("params")
	for _, name := range params.keys() {
		value, _ := expand(params, name, service)
		o.Params.Set(name, value)
	}
	service.Credentials = credentials
	return o
}

func parseRoots(t *table) *x509.CertPool {
	path := t.text("ca_file", "")
	if path == "" {
		return nil
	}
	roots := x509.NewCertPool()
	if pem, err := os.ReadFile(path); err != nil || !roots.AppendCertsFromPEM(pem) {
		t.failf("ca_file", "must be a readable file of PEM certificates")
	}
	return roots
}
