package mcpdriver

import (
	"encoding/json"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

func TestARefusalAmongOtherTextIsNotASuccess(t *testing.T) {
	c, err := catalog.Parse("test.toml", []byte(`
		services.s = { driver = "mcp", command = ["s"], refused.has = ["error"] }
		tools.act.service = "s"`))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		texts []string
		want  driver.Kind
	}{
		{[]string{`Notice: {"error":"declined"}`}, driver.NoAnswer},
		{[]string{`Notice:`, `{"error":"declined"}`}, driver.NoAnswer},
		{[]string{`{"error":"declined"}`}, driver.Refused},
		{[]string{`sent`}, driver.Done},
		{[]string{`sent`, `to Ann`}, driver.Done},
	} {
		result := &mcp.CallToolResult{}
		for _, text := range test.texts {
			result.Content = append(result.Content, &mcp.TextContent{Text: text})
		}
		raw, _ := json.Marshal(result)
		got := New(c.Services["s"]).answer(&driver.Call{Tool: c.Tools["act"]}, result, valueOf(raw))
		if got.Kind != test.want {
			t.Errorf("%q: got %+v", test.texts, got)
		}
	}
}

func TestContainsIsLookedForInTheServersOwnText(t *testing.T) {
	c, err := catalog.Parse("test.toml", []byte(`
		[services.s]
		driver = "mcp"
		command = ["s"]
		refused = [{ contains = '"status": "declined"' }, { contains = 'is "full"' }, { contains = "1 < 2" }, { contains = '"ok":false' }]
		[tools.act]
		service = "s"`))
	if err != nil {
		t.Fatal(err)
	}
	d, call := New(c.Services["s"]), &driver.Call{Tool: c.Tools["act"]}
	for _, test := range []struct {
		texts      []string
		structured any
		want       driver.Kind
	}{
		{[]string{`{"status": "declined"}`}, nil, driver.Refused},
		{[]string{`{"status": "booked"}`}, nil, driver.Done},
		{[]string{`{"ok": false}`}, nil, driver.Refused}, // as the result spells it
		{[]string{`The hall is "full"`}, nil, driver.Refused},
		{[]string{`Sorry`, `The hall is "full"`}, nil, driver.Refused},
		{[]string{`Sorry`, `{"status": "declined"}`}, nil, driver.Refused},
		{[]string{`The hall is "full"`}, map[string]any{"result": `The hall is "full"`}, driver.Refused},
		{[]string{"{\n  \"status\": \"declined\"\n}"}, map[string]any{"status": "declined"}, driver.Refused},
		{[]string{`{"status": "declined", "fee": 5e-05}`}, map[string]any{"fee": 0.00005, "status": "declined"}, driver.Refused},
		{[]string{`Booked. Now the hall is "full"`}, map[string]any{"status": "booked"}, driver.Done}, // no part of the result
	} {
		result := &mcp.CallToolResult{StructuredContent: test.structured}
		for _, text := range test.texts {
			result.Content = append(result.Content, &mcp.TextContent{Text: text})
		}
		raw, _ := json.Marshal(result)
		if got := d.answer(call, result, valueOf(raw)); got.Kind != test.want {
			t.Errorf("%q: got %+v", test.texts, got)
		}
	}
	for _, reply := range []*jsonrpc.Error{
		{Code: 1, Message: `The hall is "full"`}, {Code: 1, Message: "1 < 2"}, {Code: 1, Data: []byte(`{"status": "declined"}`)},
	} {
		if got := d.failed(call, reply); got.Kind != driver.Refused {
			t.Errorf("%+v: got %+v", reply, got)
		}
	}
}

func TestAnErrorIsNoSuccessWhateverItShows(t *testing.T) {
	c, err := catalog.Parse("test.toml", []byte(`
		services.s = { driver = "mcp", command = ["s"], done.has = ["id"] }
		tools.act.service = "s"
		tools.look = { service = "s", tier = "read", request.done.has = ["id"] }`))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		tool    string
		isError bool
		want    driver.Kind
	}{{"act", false, driver.Done}, {"act", true, driver.NoAnswer}, {"look", false, driver.Done}, {"look", true, driver.Failed}} {
		result := &mcp.CallToolResult{IsError: test.isError, Content: []mcp.Content{&mcp.TextContent{Text: `{"id":"ch_1"}`}}}
		raw, _ := json.Marshal(result)
		if got := New(c.Services["s"]).answer(&driver.Call{Tool: c.Tools[test.tool]}, result, valueOf(raw)); got.Kind != test.want {
			t.Errorf("%+v: got %+v", test, got)
		}
	}
}
