package catalog

import (
	"crypto/x509"
	"net/url"
	"os"
	"strings"
)

// Access is how a gateway and a service on HTTP know each other, apart from fixed headers.
type Access struct {
	OAuth             *OAuth // may be nil
	TokenFile         string // holds a bearer token, and may be rewritten
	CertFile, KeyFile string // a client certificate, likewise
	CAFile            CAFile
}

// OAuth is the client credentials grant of RFC 6749, section 4.4.
type OAuth struct {
	TokenURL, ClientID, ClientSecret string
	Scopes                           []string
	Params                           url.Values // such as an audience
	RawBasic                         bool       // the id and the secret go in the header Authorization without being form-encoded
}

// parseAccess follows the service's url and headers.
func parseAccess(t *table, service *Service) Access {
	a := Access{TokenFile: t.text("token_file", ""), CertFile: t.text("cert_file", ""), CAFile: parseCAFile(t)}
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
	// It is off because RFC 6749, section 2.3.1, asks for the encoding. Turn it on if a provider rejects a secret with + or / in it. See journal/outside-changes.md.
	o.RawBasic = t.flag("raw_basic")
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

// CAFile is the path of the certificates to trust, or "" for the system's. It may be rewritten.
type CAFile string

// Read returns nil for the system's. A file that cannot be read trusts nobody.
func (f CAFile) Read() *x509.CertPool {
	if f == "" {
		return nil
	}
	roots := x509.NewCertPool()
	pem, _ := os.ReadFile(string(f))
	roots.AppendCertsFromPEM(pem)
	return roots
}

func parseCAFile(t *table) CAFile {
	file := CAFile(t.text("ca_file", ""))
	if file.Read().Equal(x509.NewCertPool()) {
		t.failf("ca_file", "must be a readable file of PEM certificates")
	}
	return file
}
