package pgdriver

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// PostgreSQL ignores the unknown members of an object that it turns into a composite type. A put of {"postcode": "333"}
// would commit, and store nothing of that. So the driver knows each such type's attributes, and refuses any other member.

// typePartsSQL lists the parts of the user's types in the table c, at every depth, as JSON for table.TypeParts.
const typePartsSQL = `(WITH RECURSIVE parts (whole, name, type) AS (
		SELECT 0::oid, attname, atttypid FROM pg_attribute WHERE attrelid = c.oid AND atttypid >= 16384
		UNION SELECT parts.type, part.* FROM parts, LATERAL (
			SELECT coalesce(attname, ''), coalesce(atttypid, nullif(typbasetype, 0), typelem)
			FROM pg_type LEFT JOIN pg_attribute ON attrelid = typrelid AND attnum > 0 AND NOT attisdropped
			WHERE pg_type.oid = parts.type AND parts.type >= 16384 OFFSET 0) part)
	SELECT json_object_agg(whole, named ORDER BY whole)
	FROM (SELECT whole, json_object_agg(name, type::int8 ORDER BY name) AS named FROM parts GROUP BY whole) types)`

// checkColumn is checkMembers for the JSON of one of the configured columns.
func (t *table) checkColumn(i int, member string) error {
	if !strings.ContainsAny(member, "{[") {
		return nil
	}
	name := t.records.Table.Columns[i]
	return t.checkMembers(t.TypeParts[0][name], name, gjson.Parse(member))
}

// checkMembers fails with errMisfit if a value for a type has a member, at any depth, that the type has no attribute for.
func (t *table) checkMembers(oid uint32, path string, v gjson.Result) (err error) {
	parts := t.TypeParts[oid]
	if oid == 0 || parts == nil || !v.IsObject() && !v.IsArray() {
		return nil
	}
	if inner, wraps := parts[""]; wraps {
		return t.checkMembers(inner, path, v)
	}
	v.ForEach(func(name, member gjson.Result) bool {
		if v.IsArray() {
			err = t.checkMembers(oid, path, member)
		} else if attribute, ok := parts[name.Str]; ok {
			err = t.checkMembers(attribute, path+"."+name.Str, member)
		} else {
			err = misfitf("%s has a member %q, but its type's attributes are %v", path, name.Str, slices.Sorted(maps.Keys(parts)))
		}
		return err == nil
	})
	return err
}
