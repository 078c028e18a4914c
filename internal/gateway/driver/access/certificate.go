package access

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"syscall"

	"sluice/internal/gateway/driver"
)

// In TLS 1.3 a client's handshake ends before the server has judged its certificate (RFC 8446, section 2).
// So a rejection arrives in place of the first answer, from a server that has read no request.

// ErrCertificateRejected describes a failure for which RejectsCertificate holds.
const ErrCertificateRejected = driver.Safe("it has rejected the TLS handshake, so check its cert_file")

// handshakeAlerts are sent only by a server whose handshake has failed. They are handshake_failure, the five from
// bad_certificate to certificate_unknown, unknown_ca, access_denied, decrypt_error and certificate_required.
var handshakeAlerts = []tls.AlertError{40, 42, 43, 44, 45, 46, 48, 49, 51, 116}

// RejectsCertificate reports whether an error is such a rejection. crypto/tls shows a peer's alert only by its text.
func RejectsCertificate(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "remote error" && slices.ContainsFunc(handshakeAlerts, func(alert tls.AlertError) bool {
		return alert.Error() == op.Err.Error()
	})
}

// UnderTLS returns a connection on which only a read says that the server has hung up.
// Otherwise the request's write could fail first, and the server's alert would never be read.
func UnderTLS(conn net.Conn) net.Conn { return underTLS{conn} }

type underTLS struct{ net.Conn }

func (c underTLS) Write(data []byte) (int, error) {
	n, err := c.Conn.Write(data)
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
		return len(data), nil
	}
	return n, err
}
