package client

import (
	"encoding/json"
	"errors"
	"strconv"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"sluice/internal/jsonvalue"
)

// withFloatsMarked takes a value and its JSON, and gives an exponent to each float64 in an `any` that would read as another integer.
// encoding/json spells 1.7995054071234568e18 as 1799505407123456800, which [decode] must take for an id.
func withFloatsMarked(value any, data []byte) []byte {
	if !hasLongNumber(data) {
		return data
	}
	found := false
	floats := jsonv2.MarshalToFunc(func(e *jsontext.Encoder, part *any) error {
		number, isFloat := (*part).(float64)
		if !isFloat || !isOtherInteger(strconv.FormatFloat(number, 'f', -1, 64), number) {
			return errors.ErrUnsupported
		}
		found = true
		return e.WriteValue(strconv.AppendFloat(nil, number, 'e', -1, 64))
	})
	marked, err := jsonv2.Marshal(&value, exactOptions, jsonv2.WithMarshalers(jsonv2.JoinMarshalers(floats, bareNumbers)))
	if err != nil || !found || !jsonvalue.Equal(data, marked) {
		return data
	}
	return marked
}

// bareNumbers is needed since jsonv2 takes the standard library's Number for a string.
var bareNumbers = jsonv2.MarshalFunc(func(number json.Number) ([]byte, error) { return json.Marshal(number) })
