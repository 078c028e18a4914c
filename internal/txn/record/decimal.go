package record

import (
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"sluice/internal/transport/wire"
)

// An operation with a **scale** works on a decimal with so many places. Its amount and its bounds count **units** of the last
// place, so all its arithmetic is that of integers: at a scale of 2, 1050 units are 10.50.

// MaxScale leaves a 64-bit count of units six digits before the point.
const MaxScale = 12

// Operand returns the number that a check or an add finds in a value, in the operation's units.
func Operand(value []byte, op *wire.Op) (n int64, ok bool) {
	if op.Scale == 0 {
		return Number(value, op.Field)
	}
	if len(value) == 0 {
		return 0, true
	}
	found := gjson.GetBytes(value, op.Field)
	if !found.Exists() {
		return 0, value[0] == '{'
	}
	return ParseUnits(found.Raw, op.Scale)
}

// ExceedsUnits reports whether an add is refused only because its sum needs more than 64 bits, and by no bound of its own.
func ExceedsUnits(value []byte, op *wire.Op) bool {
	n, ok := Operand(value, op)
	overflowed := (n+op.Delta > n) != (op.Delta > 0)
	return ok && op.Kind == wire.Op_ADD && overflowed && (op.Delta > 0 && op.Max == nil || op.Delta < 0 && op.Min == nil)
}

// withOperand returns a value in which Operand finds n.
func withOperand(value []byte, op *wire.Op, n int64) ([]byte, error) {
	if op.Field == "" {
		return Integer(n), nil
	}
	return sjson.SetRawBytes(value, op.Field, AppendUnits(nil, n, op.Scale))
}

// ParseUnits counts the units in a number as JSON spells it. It reports false if they are not whole, or need more than 64 bits.
// At a scale of 0 it takes only digits.
func ParseUnits(text string, scale uint32) (n int64, ok bool) {
	if scale == 0 {
		n, err := strconv.ParseInt(text, 10, 64)
		return n, err == nil
	}
	shift := int(scale)
	if i := strings.IndexAny(text, "eE"); i >= 0 {
		exponent, err := strconv.ParseInt(text[i+1:], 10, 8)
		if err != nil {
			return 0, false
		}
		text, shift = text[:i], shift+int(exponent)
	}
	whole, fraction, hasPoint := strings.Cut(text, ".")
	if !isDigits(strings.TrimPrefix(whole, "-")) || hasPoint && !isDigits(fraction) {
		return 0, false
	}
	digits := whole + fraction
	for shift -= len(fraction); shift < 0 && strings.HasSuffix(digits, "0"); shift++ {
		digits = digits[:len(digits)-1]
	}
	if digits == "" || digits == "-" {
		return 0, true
	}
	n, err := strconv.ParseInt(digits+strings.Repeat("0", max(0, shift)), 10, 64)
	if err != nil || shift < 0 {
		return 0, false
	}
	return n, true
}

func isDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(c rune) bool { return c < '0' || c > '9' })
}

// AppendUnits spells a count of units with all its places, as PostgreSQL prints a numeric.
func AppendUnits(text []byte, n int64, scale uint32) []byte {
	if scale == 0 {
		return strconv.AppendInt(text, n, 10)
	}
	size := uint64(n)
	if n < 0 {
		text, size = append(text, '-'), -size
	}
	digits := strconv.FormatUint(size, 10)
	digits = strings.Repeat("0", max(0, int(scale)+1-len(digits))) + digits
	point := len(digits) - int(scale)
	return append(append(append(text, digits[:point]...), '.'), digits[point:]...)
}

// FormatUnits is AppendUnits for a string.
func FormatUnits(n int64, scale uint32) string {
	var room [24]byte
	return string(AppendUnits(room[:0], n, scale))
}
