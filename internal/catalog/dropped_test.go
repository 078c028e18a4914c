package catalog

import (
	"fmt"
	"testing"

	"sluice/internal/transport/wire"
)

func TestWhichLaterToolsOvertakeADroppedOne(t *testing.T) {
	tool := func(name, resource, more string) string {
		return fmt.Sprintf("[tools.%s]\nservice = 's'\nresources = ['%s/{key}']\nrequest = { path = '/' }\n%s\n", name, resource, more)
	}
	file := func(tools string) *Catalog {
		c, err := ParseWith("the file", []byte("[services.s]\nurl = 'http://127.0.0.1:1'\ndedupe = 'key'\ndone = '2xx'\n"+tool("other", "box", "")+tools), nil)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	add, set := tool("add", "counter", "commutes_with = ['add']"), tool("set", "counter", "")
	sub := tool("sub", "counter", "commutes_with = ['sub']")
	friend := tool("add", "counter", "commutes_with = ['add', 'sub']")
	undoable := "tier = 'reversible'\nundo_leaves_trace = false\nundo = { path = '/' }"
	for name, test := range map[string]struct{ first, second, third, want string }{
		"a rival":                       {add, "", set, "overtaken"},
		"a rival with no keys":          {add, "", sub, "overtaken"},
		"no keys behind a tool's":       {set, "", add, "overtaken"},
		"a rival with the same keys":    {set, "", tool("put", "counter", ""), "remembered"},
		"other resources":               {add, "", tool("set", "gauge", ""), "remembered"},
		"a reversible tool":             {add, "", tool("set", "counter", undoable), "remembered"},
		"a tool that it commuted with":  {friend + sub, sub, sub, "remembered"},
		"its return":                    {add, "", add, "forgotten"},
		"its return with an order":      {add, "", add + "order = 'a'", "forgotten"},
		"its return with another order": {add + "order = 'a'", "", add + "order = 'b'", "overtaken"},
		"its return with a rival":       {add, "", add + set, "overtaken"},
		"a rival after another tier":    {add, tool("add", "counter", undoable), set, "overtaken"},
	} {
		second := file(test.second)
		remembered := file(test.first).ToolsDroppedBy(second)
		if len(remembered) != 1 || remembered[0].Overtaken {
			t.Fatalf("%s: the drop gives %v", name, remembered)
		}
		got := "forgotten"
		for _, old := range second.At(&wire.Configuration{DroppedTools: remembered}).ToolsDroppedBy(file(test.third)) {
			if got = "remembered"; old.Overtaken {
				got = "overtaken"
			}
		}
		if got != test.want {
			t.Errorf("%s: it is %s, and not %s", name, got, test.want)
		}
	}
}
