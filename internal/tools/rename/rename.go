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

	"sluice/api"
	"sluice/client"
)

// page is how many records one workflow takes. So many fit in the answer of one search, unless max_arguments has been raised.
const page = 15

// anyMember is the step of a path that stands for each member of an object, whatever its name.
const anyMember = "*"

// Report says what has been committed.
type Report struct {
	Renamed   int
	Conflicts []string // the keys of the records that have both names with different values, and are left alone
	TooLarge  []string // those of the records that cannot be written back, and are left alone
}

// progress is the Report of one page.
type progress struct {
	Report
	Last string // the key of its last record
}

type renaming struct {
	collection string
	path       []string
	name       string
}

// Member renames the member at path, such as "stops.City" or "lines.*.count", in each record that has it.
// A list on the way stands for each of its items.
func Member(ctx context.Context, c *client.Client, collection, path, name string) (total Report, err error) {
	r := renaming{collection, strings.Split(path, "."), name}
	if old := r.path[len(r.path)-1]; name == "" || slices.Contains(r.path, "") || name == old || old == anyMember || strings.Contains(name, ".") {
		return total, fmt.Errorf("%q cannot be renamed to %q: give a member such as stops.City, and another name with no dot, such as city", path, name)
	}
	for search := (client.Search{Limit: page}); ; {
		done, err := client.Run(ctx, c, client.Workflow{ID: "rename/" + rand.Text()}, func(ctx context.Context, tx *client.Tx) (progress, error) {
			return r.renamePage(ctx, tx, search)
		})
		if isTooLarge(err) && search.Limit > 1 {
			search.Limit /= 2
			continue
		}
		if err != nil || done.Value.Last == "" {
			return total, err
		}
		search = client.Search{After: done.Value.Last, Limit: min(search.Limit+1, page)}
		total.Renamed += done.Value.Renamed
		total.Conflicts = append(total.Conflicts, done.Value.Conflicts...)
		total.TooLarge = append(total.TooLarge, done.Value.TooLarge...)
	}
}

func (r renaming) renamePage(ctx context.Context, tx *client.Tx, search client.Search) (p progress, err error) {
	records, err := client.Call[[]client.Record[json.RawMessage]](ctx, tx, r.collection+".find", search)
	for _, record := range records {
		p.Last = record.Key
		value, conflict := renamed(gjson.ParseBytes(record.Value), r.path, r.name)
		if conflict != nil {
			p.Conflicts = append(p.Conflicts, record.Key)
		}
		if conflict != nil || value == string(record.Value) {
			continue
		}
		// json.Marshal would spell each <, > and & of the value with six bytes.
		arguments := fmt.Appendf(nil, `{"key":%s,"value":%s}`, gjson.AppendJSONString(nil, record.Key), value)
		switch _, err := tx.Call(ctx, r.collection+".put", arguments); {
		case isTooLarge(err):
			p.TooLarge = append(p.TooLarge, record.Key)
		case err != nil:
			return p, fmt.Errorf("%s: %w", record.Key, err)
		default:
			p.Renamed++
		}
	}
	return p, err
}

func isTooLarge(err error) bool {
	refusal, _ := errors.AsType[*api.Error](err)
	return refusal.GetCode() == api.Error_TOO_LARGE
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
		case key.Str != path[0] && path[0] != anyMember:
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
