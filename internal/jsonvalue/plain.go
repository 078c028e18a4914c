package jsonvalue

import (
	"strconv"
	"strings"
)

// maxShift bounds the zeros that one number can gain, since 1e999999999 would take a gigabyte.
const maxShift = 64

// safeDigits fit in a float. A longer integer is a bigint to JavaScript, so a number that had an exponent keeps a point.
const safeDigits = 15

// floatMark ends a float that one SDK's code hands to another's: see docs/protocol/sdks.md.
const floatMark = "e0"

// Plain spells the numbers in valid JSON with no exponent, and keeps their digits: 5.0E-7 becomes 0.00000050.
// A number whose point would move by more than 64 places stays as it is.
func Plain(json string) string { return respellExponents(json, plainNumber) }

// Unmarked takes the SDKs' mark off the floats in some JSON, and changes no other number.
func Unmarked(json string) string {
	return respellExponents(json, func(number string) string {
		if bare, isMarked := strings.CutSuffix(number, floatMark); isMarked && !strings.ContainsAny(bare, "eE") {
			return bare
		}
		return number
	})
}

// respellExponents replaces each number that has an exponent. It allocates nothing if there is none.
func respellExponents(json string, respell func(number string) string) string {
	var out []byte
	done := 0
	for i := 0; i < len(json); i++ {
		switch c := json[i]; {
		case c == '"':
			for i++; i < len(json) && json[i] != '"'; i++ {
				if json[i] == '\\' {
					i++
				}
			}
		case '0' <= c && c <= '9':
			rest := strings.TrimLeft(json[i:], "0123456789.eE+-")
			number := json[i : len(json)-len(rest)]
			if strings.ContainsAny(number, "eE") {
				out = append(append(out, json[done:i]...), respell(number)...)
				done = i + len(number)
			}
			i += len(number) - 1
		}
	}
	if out == nil {
		return json
	}
	return string(append(out, json[done:]...))
}

// plainNumber takes a number with an exponent and no sign.
func plainNumber(number string) string {
	e := strings.IndexAny(number, "eE")
	shift, err := strconv.Atoi(number[e+1:])
	if err != nil || shift < -maxShift || shift > maxShift {
		return number
	}
	whole, fraction, _ := strings.Cut(number[:e], ".")
	digits := strings.Repeat("0", max(-shift, 0)) + whole + fraction + strings.Repeat("0", max(shift-len(fraction), 0))
	point := len(whole) + max(shift, 0)
	whole, fraction = strings.TrimLeft(digits[:point], "0"), digits[point:]
	if whole == "" {
		whole = "0"
	}
	if fraction == "" && len(whole) > safeDigits {
		fraction = "0"
	}
	return strings.TrimSuffix(whole+"."+fraction, ".")
}
