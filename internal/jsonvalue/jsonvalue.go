// Package jsonvalue says when two JSON texts are the same value. Gateways, drivers and the Go SDK all ask here.
//
//   - Spaces do not count, nor does the way in which a character is escaped.
//   - The order of an object's members does not count, except among members with one name. Parsers differ on which of those wins.
//   - A number is its exact decimal value. So 100, 100.0 and 1e2 are one number, as are 0 and -0, and every digit counts.
//   - An empty text is null.
//   - What has no sure meaning equals only its own spelling: a text that is not JSON, and a string with half of a surrogate pair.
//
// Time and memory grow with the length of the texts, whatever their exponents and nesting.
package jsonvalue

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// Equal reports whether two texts are the same value.
func Equal[Text ~string | ~[]byte](a, b Text) bool { return EqualFunc(a, b, SameNumber) }

// EqualFunc is Equal for a caller that knows more about the numbers. It asks matches about each pair that is spelled differently.
func EqualFunc[Text ~string | ~[]byte](a, b Text, matches func(a, b string) bool) bool {
	if string(a) == string(b) {
		return true
	}
	x, y := parse(string(a)), parse(string(b))
	return x.equals(&y, matches)
}

// EqualButForNulls is Equal for a service that takes a null member for an omitted one.
func EqualButForNulls(a, b string) bool {
	x, y := parse(a), parse(b)
	x.dropNulls()
	y.dropNulls()
	return x.equals(&y, SameNumber)
}

// Normal returns a text's value in a spelling that two texts share exactly if they are Equal.
// Digests of it are stored, so a change to that spelling needs a protocol level.
func Normal[Text ~string | ~[]byte](text Text) []byte {
	v := parse(string(text))
	return v.appendTo(make([]byte, 0, len(text)))
}

type value struct {
	kind  jsontext.Kind // 0 for a text that is not JSON
	name  string        // of an object's member, in its normal spelling
	text  string        // of a value with no parts. A string has its normal spelling, and a number its own
	parts []value       // an array's elements, or an object's members in the order of their names
}

func (v *value) equals(other *value, matches func(a, b string) bool) bool {
	if v.kind != other.kind || v.name != other.name || len(v.parts) != len(other.parts) {
		return false
	}
	for i := range v.parts {
		if !v.parts[i].equals(&other.parts[i], matches) {
			return false
		}
	}
	return v.text == other.text || v.kind == '0' && matches(v.text, other.text)
}

func (v *value) dropNulls() {
	if v.kind == '{' {
		v.parts = slices.DeleteFunc(v.parts, func(member value) bool { return member.kind == 'n' })
	}
	for i := range v.parts {
		v.parts[i].dropNulls()
	}
}

func (v *value) appendTo(out []byte) []byte {
	if v.name != "" {
		out = append(append(out, v.name...), ':')
	}
	switch v.kind {
	case '{':
		return append(v.appendParts(append(out, '{')), '}')
	case '[':
		return append(v.appendParts(append(out, '[')), ']')
	case '0':
		return parseNumber(v.text).appendTo(out)
	}
	return append(out, v.text...)
}

func (v *value) appendParts(out []byte) []byte {
	for i := range v.parts {
		if i > 0 {
			out = append(out, ',')
		}
		out = v.parts[i].appendTo(out)
	}
	return out
}

type parser struct {
	text    string
	reader  strings.Reader
	decoder jsontext.Decoder
	open    []value // the parts so far of the arrays and objects that have not ended
}

var parsers = sync.Pool{New: func() any { return new(parser) }}

func parse(text string) value {
	p := parsers.Get().(*parser)
	defer parsers.Put(p)
	p.text, p.open = cmp.Or(text, "null"), p.open[:0]
	p.reader.Reset(p.text)
	p.decoder.Reset(&p.reader, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if v, err := p.value(); err == nil {
		if _, err := p.decoder.ReadToken(); err == io.EOF {
			return v
		}
	}
	return value{text: text}
}

func (p *parser) value() (value, error) {
	kind := p.decoder.PeekKind()
	if kind == '{' || kind == '[' {
		parts, err := p.parts(kind == '{')
		return value{kind: kind, parts: parts}, err
	}
	raw, err := p.decoder.ReadValue()
	if err != nil {
		return value{}, err
	}
	end := int(p.decoder.InputOffset())
	return value{kind: kind, text: withNormalEscapes(p.text[end-len(raw) : end])}, nil
}

func (p *parser) parts(areNamed bool) ([]value, error) {
	if _, err := p.decoder.ReadToken(); err != nil {
		return nil, err
	}
	first := len(p.open)
	for next := p.decoder.PeekKind(); next != '}' && next != ']'; next = p.decoder.PeekKind() {
		part, err := p.value()
		if name := part.text; err == nil && areNamed {
			part, err = p.value()
			part.name = name
		}
		if err != nil {
			return nil, err
		}
		p.open = append(p.open, part)
	}
	parts := slices.Clone(p.open[first:])
	p.open = slices.Delete(p.open, first, len(p.open))
	if areNamed {
		slices.SortStableFunc(parts, func(a, b value) int { return strings.Compare(a.name, b.name) })
	}
	_, err := p.decoder.ReadToken()
	return parts, err
}

// withNormalEscapes leaves a string only the escapes that JSON requires.
func withNormalEscapes(token string) string {
	if !strings.Contains(token, `\`) {
		return token
	}
	unquoted, err := jsontext.AppendUnquote(nil, token)
	if err != nil {
		return token
	}
	quoted, _ := jsontext.AppendQuote(nil, unquoted) // it is valid UTF-8, since it was unquoted
	return string(quoted)
}
