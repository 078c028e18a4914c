package client

import (
	"errors"
	"math"
	"reflect"
	"strconv"
	"unicode/utf8"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// No type shows that a result will hold a NaN, or a string that was cut within a letter. Its workflow then aborts, and its undo
// still needs it. So there such a value travels as a list of its Go literal, such as ["NaN"], which no float or string fits by mistake.

// encodeForUndo returns nil if the undo would be given another value, as it would for a NaN in an `any`.
func encodeForUndo[T any](result T) []byte {
	data, literals := encodeWithLiterals(result)
	var back T
	if decodeForUndo(data, &back) != nil {
		return nil
	}
	if _, restored := encodeWithLiterals(back); literals == 0 || restored != literals {
		return nil
	}
	return data
}

// encodeWithLiterals returns nil if even those cannot spell the value.
func encodeWithLiterals(value any) (data []byte, literals int) {
	data, err := jsonv2.Marshal(value, exactOptions, jsonv2.WithMarshalers(jsonv2.MarshalToFunc(func(e *jsontext.Encoder, part any) error {
		literal := literalOf(concrete(reflect.ValueOf(part)))
		if literal == "" {
			return errors.ErrUnsupported
		}
		literals++
		return errors.Join(e.WriteToken(jsontext.BeginArray), e.WriteToken(jsontext.String(literal)), e.WriteToken(jsontext.EndArray))
	})))
	if err != nil {
		return nil, 0
	}
	return data, literals
}

// literalOf is empty for a value that needs none.
func literalOf(v reflect.Value) string {
	switch {
	case v.CanFloat() && (math.IsNaN(v.Float()) || math.IsInf(v.Float(), 0)):
		return strconv.FormatFloat(v.Float(), 'g', -1, 64)
	case v.Kind() == reflect.String && !utf8.ValidString(v.String()):
		return strconv.Quote(v.String())
	}
	return ""
}

var undoOptions = jsonv2.WithUnmarshalers(jsonv2.JoinUnmarshalers(jsonv2.UnmarshalFromFunc(decodeLiteral), exactNumbers))

func decodeForUndo[T any](data []byte, result *T) error {
	if decode(data, result) == nil {
		return nil
	}
	*result = *new(T)
	return jsonv2.Unmarshal(data, result, exactOptions, undoOptions)
}

// decodeLiteral is offered a pointer to every value.
func decodeLiteral(d *jsontext.Decoder, into any) error {
	target := reflect.ValueOf(into).Elem()
	if d.PeekKind() != '[' || !target.CanFloat() && target.Kind() != reflect.String {
		return errors.ErrUnsupported
	}
	var literal [1]string
	if err := jsonv2.UnmarshalDecode(d, &literal); err != nil {
		return err
	}
	if target.CanFloat() {
		number, err := strconv.ParseFloat(literal[0], 64)
		target.SetFloat(number)
		return err
	}
	text, err := strconv.Unquote(literal[0])
	target.SetString(text)
	return err
}
