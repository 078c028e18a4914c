package catalog

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// A bufferable insert may **draw** its serial or identity id at the call, so that its workflow can use that id. The draw is the
// insert's hold: a reversible statement that Sluice writes itself. So it is on the database's disk and its standbys' before
// anybody is told, and the log keeps it over a repair, an approval and a change of gateway. It has no arguments, and nothing to undo.

const (
	drawSQL = "SELECT pg_catalog.nextval(pg_catalog.pg_get_serial_sequence($1, $2)) AS id"
	idHole  = "{@id}"
	drawnID = "rows.0.id" // in the draw's result
)

// expandDraw precedes the parsing of a tool. It returns the tool's draw, or nil, and has {@id} stand for that draw's result.
func (c *Catalog) expandDraw(name string, t *table) *Tool {
	if !t.has("draws") {
		return nil
	}
	parts := strings.Split(t.text("draws", ""), ".")
	service, _ := t.values["service"].(string)
	request, _ := t.values["request"].(map[string]any)
	params, _ := request["params"].([]any)
	switch s := c.Services[service]; {
	case s == nil || s.Driver != DriverPostgres || t.has("hold") || t.has("tier") && t.values["tier"] != Bufferable.String():
		t.failf("draws", "is for a bufferable SQL statement that has no hold")
		return nil
	case len(parts) < 2 || len(parts) > 3 || slices.Contains(parts, "") || strings.ContainsAny(t.text("draws", ""), `{}"`):
		t.failf("draws", `must name a serial or identity column, as "orders.id" or "shop.orders.id" does`)
		return nil
	case !slices.Contains(params, any(idHole)):
		t.failf("draws", "needs %q among request.params, for the statement to insert", idHole)
		return nil
	}
	for i, param := range params {
		if param == idHole {
			params[i] = "{@hold." + drawnID + "}"
		}
	}
	column := len(parts) - 1
	values := map[string]any{
		"service": service, "tier": Reversible.String(), "resources": []any{}, "undo_leaves_trace": false,
		"request": map[string]any{"sql": drawSQL, "params": []any{`"` + strings.Join(parts[:column], `"."`) + `"`, parts[column]}},
		"undo":    map[string]any{"sql": "SELECT"},
	}
	draw := c.parseTool(name+".id", &table{t.field("draws"), values, map[string]bool{}, t.mistakes})
	draw.Unlisted, draw.IsDraw, draw.Terms = true, true, digest(draw.Name, values)
	return draw
}

// Draws reports whether the tool answers with the id that it will insert.
func (t *Tool) Draws() bool { return t.Hold != nil && t.Hold.IsDraw }

// DrawnID returns such a tool's answer, given the result of its draw. It is nil if the column has no sequence.
func DrawnID(result []byte) []byte {
	id := gjson.GetBytes(result, drawnID)
	if id.Type != gjson.Number {
		return nil
	}
	return []byte(`{"id":` + id.Raw + `}`)
}
