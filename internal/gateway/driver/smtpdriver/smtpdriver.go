package smtpdriver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/textproto"
	"os"
	"time"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"

	"sluice/internal/catalog"
	"sluice/internal/catalog/template"
	"sluice/internal/gateway/driver"
)

// Driver is a driver.Driver for one mail server.
type Driver struct {
	driver.Unsupported
	service  *catalog.Service
	redactor *driver.Redactor
}

// New returns a driver.
func New(service *catalog.Service) *Driver {
	password, _ := service.SMTP.URL.User.Password()
	return &Driver{service: service, redactor: driver.NewRedactor(service.Secrets, append([]string{password}, service.Keys...)...)}
}

// Close does nothing, as no connection outlives its message.
func (d *Driver) Close() {}

// Send implements driver.Driver. The result is {"message_id": "<...>"}.
func (d *Driver) Send(ctx context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	message, err := call.Request().Mail.Render(call.Values())
	if err != nil {
		return driver.Answer{Kind: driver.Refused, NotSent: true, Reason: "the message cannot be made: " + err.Error()}
	}
	began := time.Now()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(time.Until(deadline), func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	client, err := d.connect(ctx)
	if err != nil { // a wrong password is no fault of this message, which can wait
		answer := driver.Unsent(d.reason(ctx, err))
		answer.Throttled = throttles(replyIn(err))
		return answer
	}
	id := messageID(call.Key, message)
	body, err := begin(client, message, compose(message, id, time.Now()))
	if err == nil && !time.Now().Before(deadline) {
		err = context.DeadlineExceeded
	}
	if err != nil {
		return d.failed(ctx, err, driver.Retry)
	}
	timeout.Reset(time.Until(driver.AnswerBy(began, deadline)))
	if err := body.Close(); err != nil {
		return d.failed(ctx, err, driver.NoAnswer)
	}
	client.CommandTimeout = time.Second
	_ = client.Quit() // the message is accepted, whatever it says
	return driver.Answer{Kind: driver.Done, Value: fmt.Appendf(nil, `{"message_id":%s}`, template.AppendString(nil, id))}
}

// Check connects and logs in, and sends nothing.
func (d *Driver) Check(ctx context.Context, _ *catalog.Catalog) []string {
	ctx, cancel := context.WithTimeout(ctx, d.service.Timeout)
	defer cancel()
	client, err := d.connect(ctx)
	if err != nil {
		return []string{fmt.Sprintf("services.%s: %s", d.service.Name, d.reason(ctx, err))}
	}
	_ = client.Quit()
	return nil
}

// connect returns a client that is logged in, and is closed when ctx ends.
func (d *Driver) connect(ctx context.Context) (*smtp.Client, error) {
	config := d.service.SMTP
	host, port := config.URL.Hostname(), map[string]string{"smtp": "587", "smtps": "465"}[config.URL.Scheme]
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(host, cmp.Or(config.URL.Port(), port)))
	if err != nil {
		return nil, err
	}
	tcp := conn
	context.AfterFunc(ctx, func() { tcp.Close() })
	hostname, _ := os.Hostname() // the address will do without it
	name := helloName(hostname, conn.LocalAddr().(*net.TCPAddr).IP)
	switch secure := (&tls.Config{ServerName: host, RootCAs: config.CAFile.Read()}); {
	case config.URL.Scheme == "smtps":
		conn = tls.Client(conn, secure)
	case !config.Plaintext:
		if conn, err = startTLS(conn, name, secure); err != nil {
			return nil, err
		}
	}
	client := smtp.NewClient(conn)
	if err := client.Hello(name); err != nil || config.URL.User == nil {
		return client, err
	}
	password, _ := config.URL.User.Password()
	if !client.SupportsAuth(sasl.Plain) && client.SupportsAuth(sasl.Login) {
		return client, client.Auth(sasl.NewLoginClient(config.URL.User.Username(), password))
	}
	return client, client.Auth(sasl.NewPlainClient("", config.URL.User.Username(), password))
}

// begin sends all but the final dot. One recipient's no stops the message for all of them.
func begin(client *smtp.Client, message *catalog.Message, content []byte) (*smtp.DataCommand, error) {
	if err := client.Mail(message.From.Address, nil); err != nil {
		return nil, err
	}
	for _, to := range message.To {
		if err := client.Rcpt(to.Address, nil); err != nil {
			return nil, err
		}
	}
	body, err := client.Data()
	if err == nil {
		_, err = body.Write(content)
	}
	return body, err
}

const closingDown, authenticationRequired = 421, 530

// mailSystem is the subject of an enhanced status code (RFC 3463) that reports the server's own trouble,
// such as 4.3.1 for a full disk. Every message gets that reply during the outage.
const mailSystem = 3

// These replies blame the number of messages, and not this one.
var (
	overQuota    = smtp.EnhancedCode{5, 4, 5} // Gmail's, for a sender that has used up its day's mails
	congested    = smtp.EnhancedCode{4, 4, 5}
	tooManyMails = smtp.EnhancedCode{4, 7, 28}
)

func throttles(reply *smtp.SMTPError) bool {
	return reply != nil && (reply.EnhancedCode == overQuota || reply.EnhancedCode == congested || reply.EnhancedCode == tooManyMails)
}

// replyIn returns the server's reply, at whichever step it came, or nil if the error is none.
func replyIn(err error) *smtp.SMTPError {
	if plain, ok := errors.AsType[*textproto.Error](err); ok { // from before STARTTLS
		var code smtp.EnhancedCode
		_, _ = fmt.Sscanf(plain.Msg, "%d.%d.%d", &code[0], &code[1], &code[2]) // it may have none
		return &smtp.SMTPError{Code: plain.Code, EnhancedCode: code, Message: plain.Msg}
	}
	reply, _ := errors.AsType[*smtp.SMTPError](err)
	return reply
}

// failed takes the fate from the server's reply, and is told what silence would mean.
func (d *Driver) failed(ctx context.Context, err error, silence driver.Kind) driver.Answer {
	answer := driver.Answer{Kind: silence, Reason: d.reason(ctx, err)}
	switch reply := replyIn(err); {
	case reply == nil:
	case throttles(reply):
		answer.Kind, answer.Throttled = driver.Retry, true
	case reply.Code == closingDown, reply.Code == authenticationRequired:
		answer.Kind = driver.Retry
	case reply.Code/100 == 4 && reply.EnhancedCode[1] == mailSystem:
		answer.Kind = driver.Retry
	case reply.Code/100 == 4: // the server has let us in, and turns this message away
		answer.Kind, answer.Particular = driver.Retry, true
	case reply.Code/100 == 5:
		answer.Kind = driver.Refused
	}
	return answer
}

func (d *Driver) reason(ctx context.Context, err error) string {
	if reply := replyIn(err); reply != nil {
		return fmt.Sprintf("service %s answered %d: %s", d.service.Name, reply.Code, d.redactor.Quote(reply.Message))
	}
	if errors.Is(err, errNoTLS) {
		return err.Error()
	}
	return "no answer: " + driver.Describe(cmp.Or(context.Cause(ctx), err))
}
