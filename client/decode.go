package client

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"sluice/internal/jsonvalue"
)

// hasLongNumber finds every number that a float64 may round, since one of 15 digits never is: 16 digits
// and points in a row, or a digit with an exponent of three digits. A regular expression took 40 times as long.
func hasLongNumber(data []byte) bool {
	run := 0
	for i, c := range data {
		if isDigit(c) || c == '.' {
			run++
		} else {
			run = 0
		}
		if run == 16 || (c == 'e' || c == 'E') && i > 0 && isDigit(data[i-1]) && isLongExponent(data[i+1:]) {
			return true
		}
	}
	return false
}

func isLongExponent(rest []byte) bool {
	if len(rest) > 0 && (rest[0] == '-' || rest[0] == '+') {
		rest = rest[1:]
	}
	return len(rest) >= 3 && isDigit(rest[0]) && isDigit(rest[1]) && isDigit(rest[2])
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// decode is json.Unmarshal that rounds no number and resizes no array, so that a value can be written back unchanged.
// A number may be money, so in an `any` it is a json.Number. It is an error in a float that would round it.
func decode(data []byte, into any) error {
	if bytes.Contains(data, []byte("e0")) { // or a json.Number would pass another SDK's mark on, as in "Please pay 19.99e0"
		data = []byte(jsonvalue.Unmarked(string(data)))
	}
	switch held := kindsIn(reflect.TypeOf(into)); {
	case held&narrowKinds != 0 || hasLongNumber(data):
		return jsonv2.Unmarshal(data, into, exactOptions)
	case held&(1<<reflect.Interface) != 0 && slices.ContainsFunc(data, isDigit) && json.Valid(data):
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.UseNumber()
		return decoder.Decode(into)
	}
	return json.Unmarshal(data, into)
}

var exactOptions = jsonv2.JoinOptions(
	jsonv1.DefaultOptionsV1(),
	jsonv1.UnmarshalArrayFromAnyLength(false),
	jsonv2.WithUnmarshalers(exactNumbers),
)

var exactNumbers = jsonv2.JoinUnmarshalers(jsonv2.UnmarshalFromFunc(decodeUntypedNumber), jsonv2.UnmarshalFromFunc(decodeNumber), jsonv2.UnmarshalFromFunc(decodeFloat))

// decodeNumber is needed since jsonv2 takes the standard library's Number for a string.
func decodeNumber(d *jsontext.Decoder, into *json.Number) error {
	if d.PeekKind() != '0' {
		return errors.ErrUnsupported
	}
	token, err := d.ReadToken()
	if err == nil {
		*into = json.Number(token.String())
	}
	return err
}

// decodeUntypedNumber leaves any other kind of value to the default rules.
func decodeUntypedNumber(d *jsontext.Decoder, into *any) error {
	var number json.Number
	err := decodeNumber(d, &number)
	if err == nil {
		*into = number
	}
	return err
}

// decodeFloat is offered a pointer to every value. It takes the floats of either size, named types included.
func decodeFloat(d *jsontext.Decoder, into any) error {
	switch into.(type) {
	case json.Unmarshaler, encoding.TextUnmarshaler:
		return errors.ErrUnsupported
	}
	want := jsontext.Kind('0')
	if quoted, _ := jsonv2.GetOption(d.Options(), jsonv2.StringifyNumbers); quoted { // the field is tagged ",string"
		want = '"'
	}
	target := reflect.ValueOf(into).Elem()
	if !target.CanFloat() || d.PeekKind() != want {
		return errors.ErrUnsupported
	}
	token, err := d.ReadToken()
	if err != nil {
		return err
	}
	rounded, exact := parseFloat(token.String(), target.Type().Bits())
	if !exact {
		return fmt.Errorf("a %s would round %s: use a json.Number", target.Kind(), token)
	}
	target.SetFloat(rounded)
	return nil
}

// parseFloat calls a number exact if marshaling the float gives the same digits again.
func parseFloat(number string, bits int) (rounded float64, exact bool) {
	rounded, err := strconv.ParseFloat(number, bits)
	written := strconv.FormatFloat(rounded, 'e', -1, bits)
	return rounded, err == nil && significantDigits(number) == significantDigits(written)
}

func significantDigits(number string) string {
	mantissa, _, _ := strings.Cut(strings.ToLower(number), "e")
	return strings.Trim(strings.Replace(mantissa, ".", "", 1), "-0")
}

// kinds has a bit for each reflect.Kind.
type kinds uint32

// narrowKinds can lose part of even a short answer.
const narrowKinds kinds = 1<<reflect.Float32 | 1<<reflect.Array

var kindsByType sync.Map // from reflect.Type to kinds

// kindsIn returns the kinds of a type and of all that it holds.
func kindsIn(t reflect.Type) kinds {
	held, known := kindsByType.Load(t)
	if !known {
		held = findKinds(t, map[reflect.Type]bool{})
		kindsByType.Store(t, held)
	}
	return held.(kinds)
}

func findKinds(t reflect.Type, seen map[reflect.Type]bool) kinds {
	if seen[t] {
		return 0
	}
	seen[t] = true
	held := kinds(1) << t.Kind()
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		held |= findKinds(t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			held |= findKinds(field.Type, seen)
		}
	}
	return held
}
