//go:build integration || python

package scenarios

import (
	"fmt"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

const (
	tableSchema = `CREATE TABLE tills (k text PRIMARY KEY, n bigint NOT NULL); CREATE TABLE trays (k text PRIMARY KEY, n smallint);
CREATE TABLE slips (id int PRIMARY KEY, label varchar(5), n smallint NOT NULL); INSERT INTO trays VALUES ('a', 32760);
CREATE TABLE shelves (k text PRIMARY KEY, n int, site int NOT NULL); INSERT INTO shelves VALUES ('a', 0, 1);
CREATE TABLE tags (id uuid PRIMARY KEY, parent uuid)`
	aUUID      = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
	tableTools = `
[records]
tills = { service = "db", table = "tills", key_columns = ["k"], columns = ["n"] }
trays = { service = "db", table = "trays", key_columns = ["k"], columns = ["n"] }
slips = { service = "db", table = "slips", key_columns = ["id"], columns = ["label", "n"] }
shelves = { service = "db", table = "shelves", key_columns = ["k"], columns = ["n"] }
tags = { service = "db", table = "tags", key_columns = ["id"], columns = ["parent"] }

[tools]
get_shelf = { records = "shelves", op = "get", key = "{k}", schema.properties = { k.type = "string" } }
put_shelf = { records = "shelves", op = "put", key = "{k}", value = "row", schema.properties = { k.type = "string", row.type = "object" } }
put_tag = { records = "tags", op = "put", key = "{id}", value = "row", schema.properties = { id.type = "string", row.type = "object" } }
ring_up = { records = "tills", op = "add", key = "{k}", field = "n", amount = "n", schema.properties = { k.type = "string", n.type = "integer" } }
check_tray = { records = "trays", op = "check", key = "{k}", field = "n", min = 1, schema.properties = { k.type = "string" } }
fill_tray = { records = "trays", op = "add", key = "{k}", field = "n", amount = "n", schema.properties = { k.type = "string", n.type = "integer" } }
put_slip = { records = "slips", op = "put", key = "{id}", value = "row", schema.properties = { id = {}, row.type = "object" } }
`
)

func slip(id, label, n any) object { return object{"id": id, "row": object{"label": label, "n": n}} }

func shelf(k string, n int) object { return object{"k": k, "row": object{"n": n}} }

func tag(id, parent string) object { return object{"id": id, "row": object{"parent": parent}} }

func tableWritesThatCannotFailAreNotAsked(s stage, v *valve, db *pgtest.Database) {
	j, f := s.begin()
	f.call("ring_up", object{"k": "a", "n": 1})
	f.call("put_slip", slip(1, "first", 1))
	f.call("put_tag", tag(aUUID, aUUID))
	f.call("put_shelf", shelf("a", 7))
	f.call("get_shelf", object{"k": "a"})
	f.call("check_tray", object{"k": "a"})
	v.whileShut(func() {
		f.call("put_shelf", shelf("a", 8))
		f.call("put_tag", tag("b"+aUUID[1:], aUUID))
		f.call("fill_tray", object{"k": "a", "n": 2})
		f.call("ring_up", object{"k": "a", "n": 2})
		f.call("ring_up", object{"k": "b", "n": 4})
		f.call("put_slip", slip(2, "añb", -32768))
	})
	f.finish(nil)
	equal(s.t, "repairs", j.committed().Repairs, 0)
	equal(s.t, "the tables", db.Text(s.t, "SELECT * FROM (TABLE tills UNION TABLE trays UNION SELECT label, n FROM slips) t ORDER BY n"),
		"añb,-32768;first,1;a,3;b,4;a,32762")
	equal(s.t, "the others", db.Text(s.t, "SELECT n, (SELECT count(*) FROM tags) FROM shelves"), "8,2")
}

func tableWritesThatMayFailAreAsked(s stage) {
	j, f := s.begin()
	f.call("get_shelf", object{"k": "missing"})
	for _, c := range []object{
		call("put_shelf", shelf("missing", 1)),
		call("put_shelf", shelf("unread", 1)),
		call("put_tag", tag(aUUID, aUUID+"0")),
		call("fill_tray", object{"k": "a", "n": 6}),
		call("ring_up", object{"k": "a//b", "n": 1}),
		call("ring_up", object{"k": "a", "n": "1"}),
		call("put_slip", slip(3, "longer", 1)),
		call("put_slip", slip(3, "\x00", 1)),
		call("put_slip", slip(3, "a", 32768)),
		call("put_slip", slip(3, "a", nil)),
		call("put_slip", object{"id": 3, "row": object{"label": "a"}}),
		call("put_slip", object{"id": 3, "row": object{"label": "a", "n": 1, "more": 1}}),
		call("put_slip", object{"id": 3, "row": []int{1}}),
	} {
		f.call("check_tray", object{"k": "a"})
		f.start(c)
		equal(s.t, fmt.Sprint(c), f.answers()[0].Error.Type, "call")
	}
	f.finish(nil)
	equal(s.t, "repairs", j.committed().Repairs, 0)
}

func anAlteredTableCostsARepair(s stage, db *pgtest.Database) {
	play := func(f fn, afterTheCheck func()) string {
		f.call("check_tray", object{"k": "a"})
		afterTheCheck()
		f.start(call("put_slip", slip(4, "sober", 1000)))
		code := f.answers()[0].Error.Code
		f.finish(nil)
		return code
	}
	j, f := s.begin()
	code := play(f, func() {
		db.Run(s.t, "ALTER TABLE slips ALTER label TYPE varchar(3) USING left(label, 3)")
		other, g := s.beginAs(s.name + "-notices") // a refusal rests on a fresh description
		g.start(call("put_slip", slip(5, "longer", 1)))
		g.answers()
		g.finish(nil)
		other.committed()
	})
	equal(s.t, "the answer under the old edition", code, "")
	equal(s.t, "the answer in the repair", play(j.entered(), func() {}), "INVALID")
	equal(s.t, "repairs", j.committed().Repairs, 1)

	j, f = s.beginAs(s.name + "-later")
	equal(s.t, "the answer under the new edition", play(f, func() {}), "INVALID")
	equal(s.t, "repairs", j.committed().Repairs, 0)
}

func (s stage) beginAs(name string) (job, fn) {
	s.name = name
	return s.begin()
}
