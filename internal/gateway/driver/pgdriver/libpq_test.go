//go:build integration

package pgdriver_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"math/big"
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

func (l *lab) mistakes() string {
	l.open()
	return strings.Join(l.driver.Check(l.Context(), l.catalog), "\n")
}

func (l *lab) wantMistakes(byURL map[string]string) {
	for url, want := range byURL {
		l.url = url
		if got := l.mistakes(); !strings.Contains(got, want) || want == "" && got != "" {
			l.Errorf("%s: got %q, want %q", url, got, want)
		}
	}
}

func TestLibpqsParametersHaveTheirMeaning(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"without TLS": func(l *lab) {
			named := strings.Replace(l.url, "127.0.0.1", "db.invalid", 1)
			l.wantMistakes(map[string]string{
				l.url + "&keepalives=1&keepalives_idle=30&keepalives_interval=10&keepalives_count=3&tcp_user_timeout=5000&connect_timeout=50": "",
				l.url + "&gssencmode=disable&fallback_application_name=x&sslcompression=0&load_balance_hosts=random&keepalives=0":             "",
				named + "&hostaddr=127.0.0.1": "",
				l.url + "&hostaddr=db":        "hostaddr must be numeric",
				l.url + "&keepalives_idle=1m": "keepalives_idle must be an integer",
				l.url + "&gssencmode=require": "gssencmode must be disable or prefer",
			})
		},
		"with TLS": func(l *lab) {
			address, folder := l.withRevokedCertificate()
			url := strings.NewReplacer(l.db.Address, address, "sslmode=disable", "sslmode=require&sslnegotiation=direct").Replace(l.url)
			l.wantMistakes(map[string]string{
				url + "&ssl_min_protocol_version=TLSv1.2&sslcrl=/nonexistent": "",
				url + "&ssl_min_protocol_version=TLSv1.3":                     "no answer",
				url + "&ssl_min_protocol_version=1.3":                         "must be TLSv1, TLSv1.1",
				url + "&sslcrl=" + folder + "/0.r0":                           "has been revoked",
				url + "&sslcrldir=" + folder:                                  "has been revoked",
			})
		},
	})
}

// withRevokedCertificate returns an address that leads to the server through TLS 1.2, and a folder whose 0.r0 revokes its certificate.
func (l *lab) withRevokedCertificate() (address, folder string) {
	public, key, err := ed25519.GenerateKey(nil)
	l.must(err)
	own := &x509.Certificate{SerialNumber: big.NewInt(7), KeyUsage: x509.KeyUsageCRLSign, SubjectKeyId: []byte{1}}
	certificate, err := x509.CreateCertificate(rand.Reader, own, own, public, key)
	l.must(err)
	entries := []x509.RevocationListEntry{{SerialNumber: own.SerialNumber, RevocationTime: time.Now()}}
	list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{Number: big.NewInt(1), RevokedCertificateEntries: entries}, own, key)
	l.must(err)
	folder = l.TempDir()
	l.must(os.WriteFile(folder+"/0.r0", pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: list}), 0o600))

	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{
		MaxVersion: tls.VersionTLS12, Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
	})
	l.must(err)
	l.Cleanup(func() { listener.Close() })
	carry := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", l.db.Address); err == nil {
				go carry(server, client)
				go carry(client, server)
			}
		}
	}()
	return listener.Addr().String(), folder
}
