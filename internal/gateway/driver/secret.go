package driver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"html"
	"net"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog/placeholder"
	"sluice/internal/catalog/template"
)

// Safe is an error whose words have no secret.
type Safe string

func (s Safe) Error() string { return string(s) }

// Describe says what went wrong in words of our own, because a library's may
// quote the URL or the response.
func Describe(err error) string {
	if safe, ok := errors.AsType[Safe](err); ok {
		return string(safe)
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno.Error()
	}
	if errors.Is(err, exec.ErrNotFound) {
		return "its command is not on the PATH"
	}
	if _, ok := errors.AsType[*net.DNSError](err); ok {
		return "the host name cannot be resolved"
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return "its certificate cannot be verified"
	}
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		return "timed out"
	}
	if errors.Is(err, context.Canceled) {
		return "cancelled"
	}
	return "the connection was lost, or spoke another protocol"
}

// minSecret keeps a short value, such as a port, from being cut out of every answer.
const minSecret = 8

// Redactor removes secrets that a service echoes.
type Redactor struct {
	fixed, keys []string
	spellings   atomic.Pointer[[]spelling] // the longest first, as one may contain another
}

type spelling struct {
	text  []byte
	short bool // so it counts only as a whole word
}

// NewRedactor returns a Redactor for a service's secrets. keys are those that are surely credentials, and so count however short they are.
func NewRedactor(secrets []string, keys ...string) *Redactor {
	r := &Redactor{fixed: secrets, keys: keys}
	r.SetTokens(nil)
	return r
}

// SetTokens replaces the secrets that change.
func (r *Redactor) SetTokens(tokens []string) {
	var spellings []spelling
	secrets := slices.Concat(r.fixed, r.keys, tokens)
	slices.Sort(secrets)
	for _, secret := range slices.Compact(secrets) {
		if len(secret) >= minSecret || secret != "" && slices.Contains(r.keys, secret) {
			for _, text := range spellingsOf(secret) {
				spellings = append(spellings, spelling{[]byte(text), len(secret) < minSecret})
			}
		}
	}
	slices.SortFunc(spellings, func(a, b spelling) int { return cmp.Compare(len(b.text), len(a.text)) })
	r.spellings.Store(&spellings)
}

// spellingsOf returns the usual ways in which a secret appears in compact JSON: in a string, in JSON
// within a string, in a URL and in HTML. Libraries differ in whether they escape a slash, and how they escape a space.
func spellingsOf(secret string) []string {
	inString := func(text string) string {
		quoted := template.AppendString(nil, text)
		return string(quoted[1 : len(quoted)-1])
	}
	once, inQuery := inString(secret), url.QueryEscape(secret)
	inURL := strings.ReplaceAll(inQuery, "+", "%20")
	spellings := []string{
		once, inString(once), inString(strings.ReplaceAll(once, "/", `\/`)),
		inQuery, inURL, strings.ReplaceAll(inURL, "%2F", "/"), url.PathEscape(secret),
		inString(html.EscapeString(secret)),
	}
	slices.Sort(spellings)
	return slices.Compact(spellings)
}

// Redact takes the secrets out of a result, which is compact JSON. It leaves a mark that
// no request may hold, so that what is left of a value is never sent in place of the value.
func (r *Redactor) Redact(value []byte) []byte { return r.replace(value, placeholder.Secret) }

// Hide takes the secrets out of compact JSON that is only shown, such as an error's.
func (r *Redactor) Hide(value []byte) []byte { return r.replace(value, "[secret]") }

func (r *Redactor) replace(value []byte, mark string) []byte {
	for _, secret := range *r.spellings.Load() {
		if !bytes.Contains(value, secret.text) {
			continue
		}
		hide := func(text []byte) []byte {
			if secret.short {
				return replaceWord(text, secret.text, mark)
			}
			return bytes.ReplaceAll(text, secret.text, []byte(mark))
		}
		if gjson.ValidBytes(value) {
			value = scalars.ReplaceAllFunc(value, func(scalar []byte) []byte {
				if scalar[0] == '"' || bytes.Equal(hide(scalar), scalar) {
					return scalar
				}
				return template.AppendString(nil, string(scalar)) // a number that is hidden becomes a string
			})
		}
		if value = hide(value); !gjson.ValidBytes(value) { // the secret had some of JSON's own marks
			value = template.AppendString(nil, string(value))
		}
	}
	return value
}

var scalars = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[\w.+-]+`)

// Quote returns the start of a service's own words, as a JSON string without secrets.
func (r *Redactor) Quote(words string) string {
	return fmt.Sprintf("%.300s", r.Hide(template.AppendString(nil, words)))
}
