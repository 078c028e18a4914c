package driver

import (
	"bytes"
	"encoding/json"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// Mend rewrites the two kinds of JSON that the usual parsers accept and Sluice's strict one does not, as those parsers read them.
// Half of a surrogate pair, which JavaScript leaves when it cuts a text short, becomes U+FFFD. A repeated name keeps its last value.
// Any other text is returned as it is.
func Mend(text []byte) []byte {
	if jsontext.Value(text).IsValid() || !utf8.Valid(text) || !json.Valid(text) {
		return text
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var value any
	if decoder.Decode(&value) != nil {
		return text
	}
	mended, err := json.Marshal(value)
	if err != nil || (*jsontext.Value)(&mended).Format() != nil { // which removes the escapes of <, > and &
		return text
	}
	return mended
}
