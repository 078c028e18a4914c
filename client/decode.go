package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// longNumber matches every number that a float64 may round, since one of 15 digits never is.
var longNumber = regexp.MustCompile(`[0-9.]{16}|[0-9][eE][-+]?[0-9]{3}`)

// decode is json.Unmarshal that rounds no number, so that a value can be written back unchanged.
// A number that a float64 would round becomes a json.Number in an `any`, and is an error in a float64.
func decode(data []byte, into any) error {
	if !longNumber.Match(data) {
		return json.Unmarshal(data, into)
	}
	return jsonv2.Unmarshal(data, into, jsonv1.DefaultOptionsV1(), exactNumbers)
}

var exactNumbers = jsonv2.WithUnmarshalers(jsonv2.JoinUnmarshalers(
	jsonv2.UnmarshalFromFunc(func(d *jsontext.Decoder, into *any) error {
		number, rounded, exact, err := readNumber(d)
		if err != nil {
			return err
		}
		if exact {
			*into = rounded
		} else {
			*into = number
		}
		return nil
	}),
	jsonv2.UnmarshalFromFunc(func(d *jsontext.Decoder, into *float64) error {
		number, rounded, exact, err := readNumber(d)
		if err != nil {
			return err
		}
		if !exact {
			return fmt.Errorf("a float64 would round %s: use a json.Number", number)
		}
		*into = rounded
		return nil
	}),
))

// readNumber leaves any other kind of value to the default rules.
// The number is exact if marshaling the float64 gives the same digits again.
func readNumber(d *jsontext.Decoder) (number json.Number, rounded float64, exact bool, err error) {
	if d.PeekKind() != '0' {
		return "", 0, false, errors.ErrUnsupported
	}
	token, err := d.ReadValue()
	if err != nil {
		return "", 0, false, err
	}
	number = json.Number(token)
	rounded, overflow := number.Float64()
	exact = overflow == nil && significantDigits(string(number)) == significantDigits(strconv.FormatFloat(rounded, 'e', -1, 64))
	return number, rounded, exact, nil
}

func significantDigits(number string) string {
	mantissa, _, _ := strings.Cut(strings.ToLower(number), "e")
	return strings.Trim(strings.Replace(mantissa, ".", "", 1), "-0")
}
