package httpdriver

import (
	"fmt"
	"net/url"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog"
)

// maxFormBytes is far beyond what a call is allowed. It stops an effect that an earlier release has committed.
const maxFormBytes = 32 << 20

// checkForm returns an error if a JSON object is too large for asForm.
func checkForm(object []byte) error {
	if !catalog.FitsForm(gjson.ParseBytes(object), maxFormBytes) {
		return fmt.Errorf("the form would take over %d bytes", maxFormBytes)
	}
	return nil
}

// asForm spells a JSON object as a form, with nested names such as items[0][price].
func asForm(object []byte) []byte {
	form := url.Values{}
	gjson.ParseBytes(object).ForEach(func(name, value gjson.Result) bool {
		addField(form, name.String(), value)
		return true
	})
	return []byte(form.Encode())
}

func addField(form url.Values, name string, value gjson.Result) {
	switch value.Type {
	case gjson.Null:
	case gjson.String:
		form.Add(name, value.Str)
	case gjson.JSON:
		value.ForEach(func(part, inner gjson.Result) bool {
			addField(form, name+"["+part.String()+"]", inner)
			return true
		})
	default:
		form.Add(name, value.Raw)
	}
}
