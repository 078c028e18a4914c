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
		arguments, err = t.Fill(arguments, references)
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
	root := gjson.Parse(t.schema.source)
	if path, reshaped := unknownMember(gjson.ParseBytes(values.Arguments), root, []gjson.Result{root}, named); reshaped {
		return fmt.Errorf("it has nothing for %s, and its %q has another shape than the tool's requests expect",
			request.holes[missing], strings.Join(path, "."))
	} else if path != nil {
		return fmt.Errorf("it has nothing for %s, and has %q, which neither the tool's requests nor its schema name",
			request.holes[missing], strings.Join(path, "."))
	}
	return nil
}

// RequestsChangedBy lists the arguments that each tool's requests take now, if next changes that or drops the tool.
func (c *Catalog) RequestsChangedBy(next *Catalog) (changed []*wire.EarlierSchema) {
	for _, tool := range inOrder(c.Tools) {
		taken := &wire.EarlierRequests{Request: tool.Request.takes(), Undo: tool.Undo.takes()}
		if tool.Tier == Read || len(taken.Request)+len(taken.Undo) == 0 {
			continue
		}
		now := next.Tools[tool.Name]
		if now == nil || !slices.Equal(now.Request.takes(), taken.Request) || !slices.Equal(now.Undo.takes(), taken.Undo) {
			changed = append(changed, &wire.EarlierSchema{Tool: tool.Name, Requests: taken})
		}
	}
	return changed
}

// takes returns the paths of the arguments that a request takes, as wire.EarlierRequests has them. The request may be nil.
func (r *Request) takes() (paths []string) {
	if r == nil {
		return nil
	}
	for _, hole := range r.holes {
		if hole.Name == "@arguments" {
			paths = append(paths, strings.Join(hole.Parts()[1:], "."))
		} else if !hole.Runtime() {
			paths = append(paths, strings.Join(hole.Parts(), "."))
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// CheckStillSent finds the renamed argument whose old name the schema still lists, for an effect that was committed at a version.
// A retry may leave out a value that is missing, but not while it also leaves out one that its own request would have sent.
func (c *Catalog) CheckStillSent(tool *Tool, arguments []byte, version uint64, undo bool) error {
	i := slices.IndexFunc(c.earlierRequests, func(e *wire.EarlierSchema) bool { return e.Tool == tool.Name && version < e.ChangedIn })
	if i < 0 {
		return nil
	}
	then, now := c.earlierRequests[i].Requests.Request, tool.Request.takes()
	if undo {
		then, now = c.earlierRequests[i].Requests.Undo, tool.Undo.takes()
	}
	at := func(path string) gjson.Result { return gjson.GetBytes(arguments, cmp.Or(path, "@this")) }
	missing := slices.IndexFunc(now, func(path string) bool { return !at(path).Exists() })
	if missing < 0 {
		return nil
	}
	for _, path := range then {
		if unsent := firstUnsent(at(path), path, now); unsent != "" {
			return fmt.Errorf("it has nothing for {%s}, and has %q, which its request took at its commit and no longer takes", now[missing], unsent)
		}
	}
	return nil
}

// firstUnsent returns the path of a part of the value at path that lies within none of the paths that are taken.
func firstUnsent(value gjson.Result, path string, taken []string) string {
	within := func(inner, outer string) bool { return outer == "" || strings.HasPrefix(inner+".", outer+".") }
	if value.Type == gjson.Null || slices.ContainsFunc(taken, func(outer string) bool { return within(path, outer) }) {
		return ""
	}
	if !value.IsObject() && !value.IsArray() {
		return path
	}
	for key, member := range value.ForEach {
		if unsent := firstUnsent(member, strings.TrimPrefix(path+"."+key.String(), "."), taken); unsent != "" {
			return unsent
		}
	}
	return ""
}

// unknownMember returns the path of a member that none of a value's schemas lists, and at which none of the named paths arrives.
// It looks inside a member only if a request takes a part of it, and none takes all of it. If the member can have no such
// part, as a string has no id, its path is returned as reshaped. The root is the tool's whole schema.
func unknownMember(value, root gjson.Result, schemas []gjson.Result, named [][]string) (path []string, reshaped bool) {
	if !value.IsObject() && !value.IsArray() {
		return nil, false
	}
	schemas = withBranches(root, schemas)
	for key, member := range value.ForEach {
		name := key.String()
		var own []gjson.Result
		for _, schema := range schemas {
			if value.IsArray() {
				own = append(own, schema.Get("items")) // an index is not a name, so every item counts as listed
			} else if property, listed := schema.Get("properties").Map()[name]; listed {
				own = append(own, property)
			}
		}
		var inner [][]string
		for _, path := range named {
			if path[0] == name {
				inner = append(inner, path[1:])
			}
		}
		if len(inner) == 0 && len(own) == 0 && value.IsObject() {
			return []string{name}, false
		}
		if len(inner) == 0 || slices.ContainsFunc(inner, func(path []string) bool { return len(path) == 0 }) {
			continue
		}
		if !slices.ContainsFunc(inner, func(path []string) bool { return mayHave(member, path[0]) }) {
			return []string{name}, true
		}
		if path, reshaped := unknownMember(member, root, own, inner); path != nil {
			return append([]string{name}, path...), reshaped
		}
	}
	return nil, false
}

// mayHave reports whether a value is of a kind that can have a part. A null stands for a value of any kind that was left out.
func mayHave(value gjson.Result, part string) bool {
	isIndex := strings.Trim(part, "0123456789") == ""
	return value.Type == gjson.Null || value.IsObject() || value.IsArray() && isIndex
}

// withBranches returns schemas together with all that they refer to within the root, or are combined from.
func withBranches(root gjson.Result, schemas []gjson.Result) []gjson.Result {
	all, followed := slices.Clone(schemas), map[string]bool{}
	for i := 0; i < len(all); i++ {
		schema := all[i].Map()
		all = slices.Concat(all, schema["anyOf"].Array(), schema["oneOf"].Array(), schema["allOf"].Array())
		if pointer, local := strings.CutPrefix(schema["$ref"].Str, "#"); local && !followed[pointer] {
			followed[pointer] = true
			target := root
			for _, name := range strings.Split(pointer, "/")[1:] {
				target = target.Map()[name]
			}
			all = append(all, target)
		}
	}
	return all
}
