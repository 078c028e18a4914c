package client

import (
	"errors"
	"strconv"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// withFloatsMarked takes a value and its JSON, and gives an exponent to each float64 in an `any` that would read as another integer.
// encoding/json spells 1.7995054071234568e18 as 1799505407123456800, which [decode] must take for an id.
func withFloatsMarked(value any, data []byte) []byte {
	if !hasLongNumber(data) {
		return data
	}
	found := false
	marked, err := jsonv2.Marshal(&value, exactOptions, jsonv2.WithMarshalers(jsonv2.MarshalToFunc(func(e *jsontext.Encoder, part *any) error {
		number, isFloat := (*part).(float64)
		if !isFloat || !isOtherInteger(strconv.FormatFloat(number, 'f', -1, 64), number) {
			return errors.ErrUnsupported
		}
		found = true
		return e.WriteValue(strconv.AppendFloat(nil, number, 'e', -1, 64))
	})))
	if err != nil || !found {
		return data
	}
	return marked
}
