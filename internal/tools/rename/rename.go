// Package rename gives a member of a collection's records another name, for `sluice records rename`.
// It is an ordinary worker, so its changes are serializable with those of the workflows beside it.
package rename

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/client"
)

// page is how many records one workflow takes. So many of the largest fit in the answer of one search.
const page = 15

// Report says what has been committed.
type Report struct {
	Renamed   int
	Conflicts []string // the keys of the records that have both names with different values, and are left alone
}

// Member renames the member at path, such as "stops.City", in each record that has it. A list on the way stands for each of its items.
func Member(ctx context.Context, c *client.Client, collection, path, name string) (total Report, err error) {
	steps := strings.Split(path, ".")
	if name == "" || slices.Contains(steps, "") || name == steps[len(steps)-1] || strings.Contains(name, ".") {
		return total, fmt.Errorf("%q cannot be renamed to %q: give a member such as stops.City, and another name with no dot, such as city", path, name)
	}
	type progress struct {
		Report
		Last string
	}
	for after := ""; ; {
		done, err := client.Run(ctx, c, client.Workflow{ID: "rename/" + rand.Text()}, func(ctx context.Context, tx *client.Tx) (p progress, err error) {
			records, err := client.Call[[]client.Record[json.RawMessage]](ctx, tx, collection+".find", client.Search{After: after, Limit: page})
			for _, record := range records {
				p.Last = record.Key
				value, conflict := renamed(gjson.ParseBytes(record.Value), steps, name)
				if conflict != nil {
					p.Conflicts = append(p.Conflicts, record.Key)
				} else if value != string(record.Value) {
					if _, err := client.Call[any](ctx, tx, collection+".put", client.Args{"key": record.Key, "value": json.RawMessage(value)}); err != nil {
						return p, fmt.Errorf("%s: %w", record.Key, err)
					}
					p.Renamed++
				}
			}
			return p, err
		})
		if after = done.Value.Last; err != nil || after == "" {
			return total, err
		}
		total.Renamed += done.Value.Renamed
		total.Conflicts = append(total.Conflicts, done.Value.Conflicts...)
	}
}

var errBothNames = errors.New("it has both names")

// renamed returns the very text of a value in which there is nothing to rename.
func renamed(value gjson.Result, path []string, name string) (string, error) {
	if !value.IsObject() && !value.IsArray() {
		return value.Raw, nil
	}
	var parts []string
	changed := false
	for key, member := range value.ForEach {
		label, text, err := key.Raw+":", member.Raw, error(nil)
		switch {
		case value.IsArray():
			label = ""
			text, err = renamed(member, path, name)
		case key.Str != path[0]:
		case len(path) > 1:
			text, err = renamed(member, path[1:], name)
		default:
			changed = true
			if twin, found := value.Map()[name]; found && twin.Get("@ugly").Raw != member.Get("@ugly").Raw {
				return "", errBothNames
			} else if found {
				continue
			}
			label = string(gjson.AppendJSONString(nil, name)) + ":"
		}
		if err != nil {
			return "", err
		}
		changed = changed || text != member.Raw
		parts = append(parts, label+text)
	}
	switch {
	case !changed:
		return value.Raw, nil
	case value.IsArray():
		return "[" + strings.Join(parts, ",") + "]", nil
	}
	return "{" + strings.Join(parts, ",") + "}", nil
}
