package client

import (
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"sync"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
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
// A number that a float64 would round becomes a json.Number in an `any`. It is an error in a float that would round it.
func decode(data []byte, into any) error {
	if !isNarrow(reflect.TypeOf(into)) && !hasLongNumber(data) {
		return json.Unmarshal(data, into)
	}
	return jsonv2.Unmarshal(data, into, exactOptions)
}

var exactOptions = jsonv2.JoinOptions(
	jsonv1.DefaultOptionsV1(),
	jsonv1.UnmarshalArrayFromAnyLength(false),
	jsonv2.WithUnmarshalers(exactNumbers),
)

var exactNumbers = jsonv2.JoinUnmarshalers(jsonv2.UnmarshalFromFunc(decodeUntypedNumber), jsonv2.UnmarshalFromFunc(decodeFloat))

// decodeUntypedNumber leaves any other kind of value to the default rules.
func decodeUntypedNumber(d *jsontext.Decoder, into *any) error {
	if d.PeekKind() != '0' {
		return errors.ErrUnsupported
	}
	token, err := d.ReadToken()
	if err != nil {
		return err
	}
	number := token.String()
	if rounded, exact := parseFloat(number, 64); exact && !isOtherInteger(number, rounded) {
		*into = rounded
	} else {
		*into = json.Number(number)
	}
	return nil
}

// isOtherInteger finds an id such as 1790112233445566700, whose float is spelled alike, but converts to 1790112233445566720.
func isOtherInteger(number string, rounded float64) bool {
	return !strings.ContainsAny(number, ".eE") && number != strconv.FormatFloat(rounded, 'f', 0, 64)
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

var narrowTypes sync.Map // from reflect.Type to bool

// isNarrow reports whether a type holds a float32 or an array, which can lose part of even a short answer.
func isNarrow(t reflect.Type) bool {
	narrow, known := narrowTypes.Load(t)
	if !known {
		narrow = holdsNarrow(t, map[reflect.Type]bool{})
		narrowTypes.Store(t, narrow)
	}
	return narrow.(bool)
}

func holdsNarrow(t reflect.Type, seen map[reflect.Type]bool) bool {
	if seen[t] {
		return false
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Float32, reflect.Array:
		return true
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return holdsNarrow(t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			if holdsNarrow(field.Type, seen) {
				return true
			}
		}
	}
	return false
}
