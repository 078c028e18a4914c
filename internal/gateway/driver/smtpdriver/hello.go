package smtpdriver

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/smtp"
	"strings"
)

var errNoTLS = errors.New("it offers no STARTTLS; set plaintext = true to do without")

// helloName returns the machine's name if that is qualified, and otherwise its address, as RFC 5321 asks in section 4.1.1.1.
func helloName(hostname string, local net.IP) string {
	switch {
	case strings.Contains(hostname, ".") && !strings.HasPrefix(hostname, "localhost."):
		return hostname
	case local.To4() == nil:
		return "[IPv6:" + local.String() + "]"
	}
	return "[" + local.String() + "]"
}

// startTLS returns a connection on which a session can begin anew. go-smtp's own STARTTLS can only greet as localhost.
func startTLS(conn net.Conn, name string, config *tls.Config) (net.Conn, error) {
	plain, err := smtp.NewClient(conn, config.ServerName)
	if err == nil {
		err = plain.Hello(name)
	}
	if err != nil {
		return nil, err
	}
	if offered, _ := plain.Extension("STARTTLS"); !offered {
		return nil, errNoTLS
	}
	if _, err := plain.Text.Cmd("STARTTLS"); err != nil {
		return nil, err
	}
	if _, _, err := plain.Text.ReadResponse(220); err != nil {
		return nil, err
	}
	secure := tls.Client(conn, config)
	return greeted{secure, io.MultiReader(strings.NewReader("220 \r\n"), secure)}, nil
}

// greeted supplies the greeting that a server does not repeat after STARTTLS.
type greeted struct {
	net.Conn
	input io.Reader
}

func (g greeted) Read(buffer []byte) (int, error) { return g.input.Read(buffer) }
