package catalog

import (
	"fmt"
	"strings"
	"testing"
)

func parseBesideLane(inLane, later string) (*Catalog, error) {
	const tool = "[tools.%s]\nservice = 'db'\nrequest.sql = 'UPDATE orders SET n = 1'\n%s\n"
	text := "[services.db]\ndriver = 'postgres'\nurl = 'postgres://127.0.0.1:1/db'\n" +
		fmt.Sprintf(tool, "statement", inLane) + fmt.Sprintf(tool, "later", "tier = 'irreversible'\n"+later)
	return ParseWith("the file", []byte(text), nil)
}

func TestAStatementAndALaterCallGetOneOrderingKeyIfTheirResourcesOverlap(t *testing.T) {
	for _, test := range []struct{ inLane, later, want string }{
		{"resources = ['orders/{a}']", "resources = ['orders/{b}']", "orders/7"},
		{"resources = ['orders/{a}', 'other/{c}']", "resources = ['orders/{b}/lines/{c}', 'orders/{b}/total']", "orders/7"},
		{"resources = ['orders/no-{a}.x/{c}']", "resources = ['orders/no-{b}.x/{path...}']", "orders/no-7.x"},
		{"resources = ['orders/{a}']", "resources = ['orders']", "orders"},
		{"resources = ['orders/{a}']\norder = 'orders/{a}'", "resources = ['orders/{b}']", "orders/7"},
		{"resources = ['orders/{a}', 'orders/{c}']\norder = 'all'", "resources = ['orders/{b}']\norder = 'all'", "all"},
		{"resources = ['orders/{a}']", "resources = ['labels/{b}']", ""},
	} {
		c, err := parseBesideLane(test.inLane, test.later)
		if err != nil {
			t.Fatal(err)
		}
		for _, tool := range c.Tools {
			call, err := tool.Bind(`{"a":7,"b":"7","c":8,"path":"8/9"}`)
			if err != nil || call.OrderingKey != test.want {
				t.Errorf("%+v: %s has %+v, %v", test, tool.Name, call, err)
			}
		}
		if isNew := c.CheckKnownAt(6) != nil; isNew != (test.want != "") {
			t.Errorf("%+v: whether it needs level 7 is %v", test, isNew)
		}
	}
}

func TestToolsThatOneOrderingKeyCannotServeAreRefused(t *testing.T) {
	for _, test := range [][2]string{
		{"resources = ['orders/{a}', 'orders/{b}']", "resources = ['orders/{a}']"},
		{"resources = ['orders/{a}', 'lines/{a}']", "resources = ['orders/{a}', 'lines/{a}']"},
		{"resources = ['orders/{a}']", "resources = ['orders/{a}']\norder = 'customer/{c}'"},
		{"resources = ['orders/{a}']\norder = '{c}'", "resources = ['orders/{a}']\norder = '{c}'"},
	} {
		if _, err := parseBesideLane(test[0], test[1]); err == nil || !strings.Contains(err.Error(), "Do not rename") {
			t.Errorf("%q gives %v", test, err)
		}
	}
}

func TestWhatIsOwedWithoutItsImpliedOrderHasOtherTerms(t *testing.T) {
	terms := map[uint64]bool{}
	for _, resource := range []string{"other", "orders", "orders/{a}"} {
		c, err := parseBesideLane("resources = ['"+resource+"']", "resources = ['orders/{a}']")
		if err != nil {
			t.Fatal(err)
		}
		terms[c.Tools["later"].Terms] = true
	}
	if len(terms) != 3 {
		t.Error("a statement could overtake an effect that was made under another ordering key")
	}
}
