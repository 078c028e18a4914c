package smtptest

import (
	"crypto/tls"
	"errors"
	"io"
	"mime"
	"mime/quotedprintable"
	"net"
	"net/mail"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"
)

// Mail is a message that the server accepted.
type Mail struct {
	To            []string // on its envelope
	Header        mail.Header
	Subject, Text string // decoded
}

// Options may be zero, for a server that needs `plaintext = true` and no login.
type Options struct {
	TLS      *tls.Config // offer STARTTLS
	Password string      // require it, of any user
}

// Server stops when its test ends.
type Server struct {
	Address string // host:port

	options Options
	mu      sync.Mutex
	mailbox []Mail
}

// Start starts a server on loopback.
func Start(t testing.TB, options Options) *Server {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatalf("smtptest: %v", err)
	}
	s := &Server{Address: listener.Addr().String(), options: options}
	server := smtp.NewServer(smtp.BackendFunc(func(c *smtp.Conn) (smtp.Session, error) {
		if !strings.ContainsAny(c.Hostname(), ".[") {
			return nil, &smtp.SMTPError{Code: 421, Message: "need a fully-qualified hostname"}
		}
		return &session{server: s}, nil
	}))
	server.Domain, server.TLSConfig, server.AllowInsecureAuth = "localhost", options.TLS, options.TLS == nil
	go server.Serve(listener)
	t.Cleanup(func() {
		server.Close()
		listener.Close() // in case Serve has not begun
	})
	return s
}

// Mailbox returns every message so far, in order.
func (s *Server) Mailbox() []Mail {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.mailbox)
}

type session struct {
	server   *Server
	password string
	to       []string
}

func (s *session) AuthMechanisms() []string { return []string{sasl.Plain} }

func (s *session) Auth(string) (sasl.Server, error) {
	return sasl.NewPlainServer(func(_, _, password string) error {
		if s.password = password; password != s.server.options.Password {
			return errors.New(password + " is the wrong password")
		}
		return nil
	}), nil
}

func (s *session) Mail(string, *smtp.MailOptions) error {
	if s.password != s.server.options.Password {
		return &smtp.SMTPError{Code: 530, Message: "log in first"}
	}
	return nil
}

func (s *session) Rcpt(to string, _ *smtp.RcptOptions) error {
	switch {
	case strings.HasPrefix(to, "unknown"):
		return &smtp.SMTPError{Code: 550, Message: "no such user: " + to}
	case strings.HasPrefix(to, "quota"):
		return &smtp.SMTPError{Code: 550, EnhancedCode: smtp.EnhancedCode{5, 4, 5}, Message: "daily user sending limit exceeded"}
	case strings.HasPrefix(to, "busy"):
		return &smtp.SMTPError{Code: 451, Message: "try again later"}
	case strings.HasPrefix(to, "outage"):
		return &smtp.SMTPError{Code: 451, EnhancedCode: smtp.EnhancedCode{4, 3, 0}, Message: "temporary lookup failure"}
	}
	s.to = append(s.to, to)
	return nil
}

func (s *session) Data(data io.Reader) error {
	message, err := mail.ReadMessage(data)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(quotedprintable.NewReader(message.Body))
	if err != nil {
		return err
	}
	subject, err := new(mime.WordDecoder).DecodeHeader(message.Header.Get("Subject"))
	if err != nil {
		return err
	}
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	s.server.mailbox = append(s.server.mailbox, Mail{To: s.to, Header: message.Header, Subject: subject, Text: string(text)})
	return nil
}

func (s *session) Reset() { s.to = nil }

func (s *session) Logout() error { return nil }
