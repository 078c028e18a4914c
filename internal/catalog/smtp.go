package catalog

import (
	"errors"
	"fmt"
	"net/mail"
	"net/url"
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
	URL       *url.URL // may hold secrets
	Plaintext bool     // do without STARTTLS
	CAFile    CAFile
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
	service.SMTP = SMTP{URL: parseURL(t, service, "smtp", "smtps"), Plaintext: t.flag("plaintext"), CAFile: parseCAFile(t)}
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
	return m.render(values, stage{})
}

// longestKey stands for an idempotency key that is still to be made. The real one fits wherever this does.
var longestKey = strings.Repeat("k", 65)

// check is Render at the call, when the key, the hold's result and the results of placeholders are still to come.
// A template that awaits its hold is left to CheckHold.
func (m *Mail) check(values template.Values, awaitsHold bool) error {
	values.Key = longestKey
	_, err := m.render(&values, stage{early: true, awaitsHold: awaitsHold})
	return err
}

// stage says which values are still to come.
type stage struct{ early, awaitsHold bool }

func (s stage) skips(holes []template.Hole) bool {
	return s.awaitsHold && slices.ContainsFunc(holes, func(hole template.Hole) bool { return hole.Name == "@hold" })
}

func (m *Mail) render(values *template.Values, at stage) (*Message, error) {
	from, fromErr := addresses("from", m.from, values, at, 1, 1)
	to, toErr := addresses("to", m.to, values, at, 1, maxRecipients)
	replyTo, replyErr := addresses("reply_to", m.replyTo, values, at, 0, maxRecipients)
	subject, subjectErr := plain(m.subject, values, at)
	text, textErr := plain(m.text, values, at)
	if len(subject) > maxSubject || strings.ContainsFunc(subject, unicode.IsControl) {
		subjectErr = fmt.Errorf("the subject must be one line of at most %d bytes", maxSubject)
	}
	if err := errors.Join(fromErr, toErr, replyErr, subjectErr, textErr); err != nil || at.early {
		return nil, err
	}
	return &Message{From: from[0], To: to, ReplyTo: replyTo, Subject: subject, Text: text}, nil
}

func plain(text *template.Text, values *template.Values, at stage) (string, error) {
	if at.skips(text.Holes()) {
		return "", nil
	}
	return text.Plain(values)
}

func addresses(field string, pattern *template.JSON, values *template.Values, at stage, least, most int) ([]*mail.Address, error) {
	if at.skips(pattern.Holes()) {
		return nil, nil
	}
	var list []*mail.Address
	given := gjson.ParseBytes(pattern.Append(nil, values)).Array()
	for _, value := range given {
		if at.early && strings.Contains(value.Str, placeholder.Marker) {
			continue
		}
		address, err := mail.ParseAddress(value.Str)
		if err != nil || len(value.Str) > maxAddress || !simpleAddress(address) {
			return nil, fmt.Errorf("%s: %.80s is not one mail address", field, value.Raw)
		}
		list = append(list, address)
	}
	if len(given) < least || len(given) > most {
		return nil, fmt.Errorf("%s must have from %d to %d addresses", field, least, most)
	}
	return list, nil
}

// simpleAddress rules out a local part that needs quoting, which could end an SMTP command's <path>.
func simpleAddress(a *mail.Address) bool {
	odd := func(r rune) bool { return r <= ' ' || r > '~' || strings.ContainsRune(`<>()[]",;:\`, r) }
	return strings.Count(a.Address, "@") == 1 && !strings.ContainsFunc(a.Address, odd) && !strings.ContainsFunc(a.Name, unicode.IsControl)
}
