package catalog

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"net/mail"
	"net/url"
	"os"
	"slices"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog/placeholder"
	"sluice/internal/catalog/template"
)

// Limits of RFC 5321 and 5322.
const (
	maxRecipients = 100
	maxAddress    = 254
	maxSubject    = 900
)

// SMTP is how to reach a mail server.
type SMTP struct {
	URL       *url.URL       // may hold secrets
	Plaintext bool           // do without STARTTLS
	Roots     *x509.CertPool // nil for the system's
}

// Mail is the template of a message.
type Mail struct {
	from, to, replyTo *template.JSON // an address, or a list of them
	subject, text     *template.Text
}

// Message is a Mail with its holes filled. Only Text can hold a line break.
type Message struct {
	From          *mail.Address
	To, ReplyTo   []*mail.Address
	Subject, Text string
}

func parseSMTP(t *table, service *Service) {
	service.Dedupe = Dedupe(t.choice("dedupe", string(DedupeNone), string(DedupeNone)))
	// plaintext reaches a server that has no STARTTLS. It is off because the mail can then be read on its way. Turn it on only for a
	// relay on the same machine, or for a test. No gain was measured, and it has no journal entry.
	service.SMTP = SMTP{URL: parseURL(t, service, "smtp", "smtps"), Plaintext: t.flag("plaintext")}
	if path := t.text("ca_file", ""); path != "" {
		service.SMTP.Roots = x509.NewCertPool()
		if pem, err := os.ReadFile(path); err != nil || !service.SMTP.Roots.AppendCertsFromPEM(pem) {
			t.failf("ca_file", "must be a readable file of PEM certificates")
		}
	}
}

func parseMail(t *table, in scope) *Mail {
	defer t.finish()
	t.require("from", "to", "subject", "text")
	return &Mail{
		from:    t.document("from", "", in),
		to:      t.document("to", "", in),
		replyTo: t.document("reply_to", []any{}, in),
		subject: t.template("subject", t.text("subject", ""), in),
		text:    t.template("text", t.text("text", ""), in),
	}
}

// Render fills the template, or says which value does not fit its place.
func (m *Mail) Render(values *template.Values) (*Message, error) {
	return m.render(values, false)
}

// check is Render at the call, when the runtime's values and quoted results are still to come.
func (m *Mail) check(values *template.Values) error {
	_, err := m.render(values, true)
	return err
}

func (m *Mail) render(values *template.Values, early bool) (*Message, error) {
	from, fromErr := addresses("from", m.from, values, early, 1, 1)
	to, toErr := addresses("to", m.to, values, early, 1, maxRecipients)
	replyTo, replyErr := addresses("reply_to", m.replyTo, values, early, 0, maxRecipients)
	subject, subjectErr := plain(m.subject, values, early)
	text, textErr := plain(m.text, values, early)
	if len(subject) > maxSubject || strings.ContainsFunc(subject, unicode.IsControl) {
		subjectErr = fmt.Errorf("the subject must be one line of at most %d bytes", maxSubject)
	}
	if err := errors.Join(fromErr, toErr, replyErr, subjectErr, textErr); err != nil || early {
		return nil, err
	}
	return &Message{From: from[0], To: to, ReplyTo: replyTo, Subject: subject, Text: text}, nil
}

func plain(text *template.Text, values *template.Values, early bool) (string, error) {
	if early && needsRuntime(text.Holes()) {
		return "", nil
	}
	return text.Plain(values)
}

func needsRuntime(holes []template.Hole) bool {
	return slices.ContainsFunc(holes, template.Hole.Runtime)
}

func addresses(field string, pattern *template.JSON, values *template.Values, early bool, least, most int) ([]*mail.Address, error) {
	rendered := pattern.Append(nil, values)
	if early && (needsRuntime(pattern.Holes()) || bytes.Contains(rendered, []byte(placeholder.Marker))) {
		return nil, nil
	}
	var list []*mail.Address
	for _, value := range gjson.ParseBytes(rendered).Array() {
		address, err := mail.ParseAddress(value.Str)
		if err != nil || len(value.Str) > maxAddress || !simpleAddress(address) {
			return nil, fmt.Errorf("%s: %.80s is not one mail address", field, value.Raw)
		}
		list = append(list, address)
	}
	if len(list) < least || len(list) > most {
		return nil, fmt.Errorf("%s must have from %d to %d addresses", field, least, most)
	}
	return list, nil
}

// simpleAddress rules out a local part that needs quoting, which could end an SMTP command's <path>.
func simpleAddress(a *mail.Address) bool {
	odd := func(r rune) bool { return r <= ' ' || r > '~' || strings.ContainsRune(`<>()[]",;:\`, r) }
	return strings.Count(a.Address, "@") == 1 && !strings.ContainsFunc(a.Address, odd) && !strings.ContainsFunc(a.Name, unicode.IsControl)
}
