package pgdriver

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// idleParameters change nothing here. Only one host takes writes, sessions have names of their own, every request has a deadline,
// and no server of today compresses.
var idleParameters = []string{"load_balance_hosts", "fallback_application_name", "tcp_user_timeout", "sslcompression", "gsslib", "gssdelegation"}

var tlsVersions = map[string]uint16{"": 0, "tlsv1": tls.VersionTLS10, "tlsv1.1": tls.VersionTLS11, "tlsv1.2": tls.VersionTLS12, "tlsv1.3": tls.VersionTLS13}

// libpqParameters is those of a url's parameters that pgx does not know, and would send to the server as settings.
type libpqParameters struct {
	values  map[string]string
	mistake error
}

// applyLibpqParameters gives them libpq's meaning. A mistake in one fails each connection, as a mistake in a setting does.
func applyLibpqParameters(config *pgconn.Config) {
	p := &libpqParameters{values: config.RuntimeParams}
	for _, name := range idleParameters {
		p.take(name)
	}
	if !slices.Contains([]string{"", "disable", "prefer"}, p.take("gssencmode")) {
		p.fail("gssencmode", "must be disable or prefer, since Sluice encrypts only with TLS")
	}
	dialer := &net.Dialer{KeepAlive: -1, KeepAliveConfig: net.KeepAliveConfig{
		Enable:   p.integer("keepalives", 1) != 0,
		Idle:     time.Duration(p.integer("keepalives_idle", 0)) * time.Second,
		Interval: time.Duration(p.integer("keepalives_interval", 0)) * time.Second,
		Count:    p.integer("keepalives_count", 0),
	}}
	config.DialFunc = dialer.DialContext
	hosts := p.withAddresses(hostsOf(config))
	p.secure(hosts)
	setHosts(config, hosts)
	if p.mistake != nil {
		config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return nil, p.mistake }
	}
}

func (p *libpqParameters) take(name string) string {
	defer delete(p.values, name)
	return p.values[name]
}

func (p *libpqParameters) fail(name, rule string) { p.mistake = urlMistake(name, rule) }

func urlMistake(name, rule string) error { return driver.Safe("the url's " + name + " " + rule) }

func (p *libpqParameters) integer(name string, otherwise int) int {
	text := p.take(name)
	if text == "" {
		return otherwise
	}
	n, err := strconv.Atoi(text)
	if err != nil {
		p.fail(name, "must be an integer")
	}
	return n
}

// withAddresses puts each host's hostaddr in the place of its name, which is still what its certificate must have.
func (p *libpqParameters) withAddresses(hosts []*pgconn.FallbackConfig) []*pgconn.FallbackConfig {
	list := p.take("hostaddr")
	if list == "" {
		return hosts
	}
	var tries [][]*pgconn.FallbackConfig // for each host
	for i, h := range hosts {
		if i == 0 || h.Host != hosts[i-1].Host || h.Port != hosts[i-1].Port {
			tries = append(tries, nil)
		}
		tries[len(tries)-1] = append(tries[len(tries)-1], h)
	}
	numbers := strings.Split(list, ",")
	if len(tries) == 1 {
		tries = slices.Repeat(tries, len(numbers))
	}
	if len(tries) != len(numbers) {
		p.fail("hostaddr", "must have one address for each host")
		return hosts
	}
	var addressed []*pgconn.FallbackConfig
	for i, number := range numbers {
		for _, try := range tries[i] {
			h := *try
			if _, err := netip.ParseAddr(number); err == nil {
				h.Host = number
			} else if number != "" {
				p.fail("hostaddr", "must be numeric")
			}
			addressed = append(addressed, &h)
		}
	}
	return addressed
}

func (p *libpqParameters) secure(hosts []*pgconn.FallbackConfig) {
	least, most := p.tlsVersion("ssl_min_protocol_version"), p.tlsVersion("ssl_max_protocol_version")
	file, folder := p.take("sslcrl"), p.take("sslcrldir")
	for _, h := range hosts {
		if h.TLSConfig != nil {
			h.TLSConfig.MinVersion, h.TLSConfig.MaxVersion = least, most
			h.TLSConfig.VerifyConnection = func(state tls.ConnectionState) error { return checkRevocations(file, folder, state.PeerCertificates) }
		}
	}
}

func (p *libpqParameters) tlsVersion(name string) uint16 {
	version, known := tlsVersions[strings.ToLower(p.take(name))]
	if !known {
		p.fail(name, "must be TLSv1, TLSv1.1, TLSv1.2 or TLSv1.3")
	}
	return version
}

// checkRevocations fails if a list in the file, or in the folder, names a certificate of the chain. As in libpq, the file need not exist.
func checkRevocations(file, folder string, chain []*x509.Certificate) error {
	var hashed []string
	if folder != "" {
		hashed, _ = fs.Glob(os.DirFS(folder), "*.r[0-9]*") // as `openssl rehash` names them. The pattern is valid
	}
	files := []string{file}
	for _, name := range hashed {
		files = append(files, filepath.Join(folder, name))
	}
	for _, name := range files {
		text, err := os.ReadFile(name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return urlMistake("sslcrl", "cannot be read")
		}
		for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
			list, err := x509.ParseRevocationList(block.Bytes)
			if err != nil {
				return urlMistake("sslcrl", "is not a revocation list")
			}
			if slices.ContainsFunc(chain, func(c *x509.Certificate) bool { return revokes(list, c) }) {
				return driver.Safe("its certificate has been revoked")
			}
		}
	}
	return nil
}

func revokes(list *x509.RevocationList, c *x509.Certificate) bool {
	return bytes.Equal(list.RawIssuer, c.RawIssuer) &&
		slices.ContainsFunc(list.RevokedCertificateEntries, func(e x509.RevocationListEntry) bool { return e.SerialNumber.Cmp(c.SerialNumber) == 0 })
}
