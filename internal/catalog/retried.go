package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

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
// is missing, but not if the call has another instead that the tool knows nothing of, at any depth.
func (t *Tool) checkNotRenamed(request *Request, values *template.Values) error {
	missing := slices.IndexFunc(request.holes, func(hole template.Hole) bool { return !hole.Runtime() && !values.Get(hole).Exists() })
	if missing < 0 {
		return nil
	}
	var named [][]string
	for _, r := range []*Request{t.Request, t.Undo} {
		if r == nil {
			continue
		}
		for _, hole := range r.holes {
			named = append(named, hole.Parts())
		}
	}
	if path := unknownMember(gjson.ParseBytes(values.Arguments), gjson.Parse(t.schema.source), named); path != nil {
		return fmt.Errorf("it has nothing for %s, and has %q, which neither the tool's requests nor its schema name",
			request.holes[missing], strings.Join(path, "."))
	}
	return nil
}

// unknownMember returns the path of a member that the schema does not list, and at which none of the named paths arrives.
// It looks inside a member only if a request takes a part of it, and none takes all of it.
func unknownMember(value, schema gjson.Result, named [][]string) []string {
	if !value.IsObject() && !value.IsArray() {
		return nil
	}
	for key, member := range value.ForEach {
		name := key.String()
		own, listed := schema.Get("properties").Map()[name]
		if value.IsArray() {
			own, listed = schema.Get("items"), true // an index is not a name
		}
		var inner [][]string
		for _, path := range named {
			if path[0] == name {
				inner = append(inner, path[1:])
			}
		}
		if len(inner) == 0 && !listed {
			return []string{name}
		}
		if len(inner) == 0 || slices.ContainsFunc(inner, func(path []string) bool { return len(path) == 0 }) {
			continue
		}
		if path := unknownMember(member, own, inner); path != nil {
			return append([]string{name}, path...)
		}
	}
	return nil
}
