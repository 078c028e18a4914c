package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog/placeholder"
	"sluice/internal/catalog/template"
	"sluice/internal/transport/wire"
)

// Refit is for an effect that an operator retries on other terms than those of its commit. All that was checked at its call
// was checked against the old ones. So Refit fills the arguments, and checks them as it would those of a new call. Otherwise:
//
//	a workflow commits "POST /orders/cancel?id={id}"     an operator forces a file that renames id to order
//	the effect is parked, and retried                    it goes out as "POST /orders/cancel"
func (t *Tool) Refit(arguments []byte, references []*wire.Reference, undo bool) (_ []byte, err error) {
	defer survive(&err)
	request := t.Request
	if undo {
		request = t.Undo
	}
	if t.Held() {
		arguments, err = t.Fill(arguments, references, true)
	} else if bytes.Contains(arguments, []byte(placeholder.Marker)) {
		err = errors.New("it has a placeholder, and only a held call can")
	}
	if err != nil {
		return nil, err
	}
	if err := t.validate(string(arguments)); err != nil {
		return nil, fmt.Errorf("the arguments fail the tool's schema: %w", err)
	}
	values := &template.Values{Arguments: arguments}
	return arguments, cmp.Or(request.checkSpelling(values), request.check(values), t.checkNotRenamed(request, values))
}

// checkNotRenamed finds the renamed argument that no schema requires. A request leaves out an argument that
// is missing, but not if the call has another instead that the tool knows nothing of.
func (t *Tool) checkNotRenamed(request *Request, values *template.Values) error {
	missing := slices.IndexFunc(request.holes, func(hole template.Hole) bool { return !hole.Runtime() && !values.Get(hole).Exists() })
	if missing < 0 {
		return nil
	}
	for name := range gjson.ParseBytes(values.Arguments).ForEach {
		if !t.knows(name.Str) {
			return fmt.Errorf("it has nothing for %s, and has %q, which neither the tool's requests nor its schema name",
				request.holes[missing], name.Str)
		}
	}
	return nil
}

// knows reports whether the tool's schema lists an argument, or else one of its requests names that.
func (t *Tool) knows(argument string) bool {
	if _, listed := gjson.Get(t.schema.source, "properties").Map()[argument]; listed {
		return true
	}
	return slices.ContainsFunc([]*Request{t.Request, t.Undo}, func(r *Request) bool {
		return r != nil && slices.ContainsFunc(r.holes, func(hole template.Hole) bool { return hole.Name == argument })
	})
}
