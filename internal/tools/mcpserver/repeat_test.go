package mcpserver

import (
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sluice/client"
	"sluice/sdk/scenarios"
)

const repeatableTools = `
[tools.reserve_more]
records = "stock"
op = "add"
key = "{key}"
amount = "qty"
negate = true
min = 0
repeat = true

[tools.tip]
service = "shop"
tier = "reversible"
repeat = true
resources = []
undo_leaves_trace = false
request = { path = "/tip/{order}" }
undo = { path = "/refund/{order}" }
`

func repeatsAreNotMadeAgain(s *stage) {
	charged := s.call("charge", s.text("a"), statusOK)
	equal(s.t, "the charge's result", s.call("charge", s.text("a"), statusRepeat, "Not made again").Value, charged.Value)
	booked := s.call("book", s.text(""), statusHeld)
	equal(s.t, "the booking's placeholder", s.call("book", s.text(""), statusRepeat).Value, booked.Value)
	s.call("email", s.text(referenceOf(booked)), statusHeld)
	s.call("email", s.text(referenceOf(booked)), statusRepeat)
	s.call("reserve", object{"key": s.name, "qty": 1}, statusOK)
	s.call("reserve", object{"key": s.name, "qty": json.Number("1.0")}, statusRepeat)
	s.call("commit", nil, statusCommitted)
	s.expect(9, "charge(a)", "book()", "email(ref-repeats)")
}

func someCallsAreMadeAgain(s *stage) {
	put := func(value int) { s.call("put", object{"key": s.name, "value": value}, statusOK) }
	s.call("get", object{"key": s.name}, statusOK, "Result: 10")
	s.call("reserve", object{"key": s.name, "qty": 11}, statusRefused)
	put(20)
	put(5)
	put(20)
	s.call("reserve", object{"key": s.name, "qty": 11}, statusOK)
	s.call("get", object{"key": s.name}, statusOK, "Result: 9")
	s.call("tip", s.text("a"), statusOK)
	s.call("tip", s.text("a"), statusOK)
	s.call("commit", nil, statusCommitted)
	s.expect(9, "tip(a)", "tip(a)")
}

func aDroppedCallIsNoRepeat(s *stage) {
	s.call("charge", s.text("kept"), statusOK)
	s.call("get", object{"key": s.name}, statusOK)
	s.call("book", s.text("dropped"), statusHeld)
	s.overwrite(5)
	s.call("commit", nil, statusStale)
	s.call("charge", s.text("kept"), statusRepeat)
	s.call("book", s.text("dropped"), statusHeld)
	s.call("commit", nil, statusCommitted)
	s.expect(5, "charge(kept)", "book(dropped)")
}

func aRepeatThatMayBeMeantDoesNotCommit(s *stage) {
	s.call("reserve", object{"key": s.name, "qty": 1}, statusOK)
	s.call("put", object{"key": s.name, "value": 5}, statusOK)
	s.call("reserve", object{"key": s.name, "qty": 1}, statusRepeat)
	s.call("commit", nil, statusAborted, "a repeat or a new call")
	s.expect(10)
}

// The shop's held calls have no resources, so nothing shows that the second undoes the first.
func onOffOnDoesNotCommitAsOff(s *stage) {
	s.call("book", s.text("on"), statusHeld)
	s.call("book", s.text("off"), statusHeld)
	s.call("book", s.text("on"), statusRepeat)
	s.call("commit", nil, statusAborted, "call 1, book, had changed something", "declare it with repeat")
	s.expect(10)
}

func aChargeWithOtherNullsIsNotMadeTwice(s *stage) {
	s.call("charge", object{"order": s.name, "text": "a", "note": nil}, statusOK)
	s.call("charge", object{"order": s.name, "text": "a", "note": nil}, statusRepeat)
	s.call("charge", object{"order": s.name, "text": "a", "coupon": nil}, statusRepeat)
	s.call("commit", nil, statusAborted, "a repeat or a new call")
	s.expect(10, "charge(a)", "refund(a)")
}

// TestTheTableOfRepeats leaves out the rows that call a transactional function, since MCP offers none.
func TestTheTableOfRepeats(t *testing.T) {
	t.Parallel()
	var rows []struct {
		Name           string
		Calls, Effects []string
		Aborts         bool
		Stock, Cart    int
	}
	table, err := os.ReadFile("../../../sdk/scenarios/testdata/repeats.json")
	must(t, err)
	must(t, json.Unmarshal(table, &rows))
	rig, shop := scenarios.StartShop(t, scenarios.Build(t, "sluice/cmd/sluice"), time.Minute, scenarios.CartTools)
	url := serveHTTP(t, client.Config{Gateways: rig.GatewayAddrs()})
	isFunction := func(call string) bool {
		return slices.Contains([]string{"checkout", "checkout_all", "fill", "buy", "deposit", "top_up", "copy", "grow", "refill", "wrap"}, strings.Fields(call)[0])
	}
	for i, row := range rows {
		if slices.ContainsFunc(row.Calls, isFunction) {
			continue
		}
		t.Run(row.Name, func(t *testing.T) {
			s := &stage{connect(t, url, ""), rig, shop, url, "row" + strconv.Itoa(i)}
			alone := func(tool string) string {
				m := connect(t, url, "")
				m.call("begin", nil, statusOpen)
				defer m.call("commit", nil, statusCommitted)
				return string(m.call(tool, object{"key": s.name, "value": 1}, statusOK).Value)
			}
			alone("set_items")
			s.call("begin", nil, statusOpen)
			for _, call := range row.Calls {
				tool, number, _ := strings.Cut(call, " ")
				s.attempt(tool, object{"key": s.name, "qty": json.Number(number), "value": json.Number(number)})
			}
			if row.Aborts {
				s.call("commit", nil, statusAborted, "a repeat or a new call")
			} else {
				s.call("commit", nil, statusCommitted)
			}
			s.expect(cmp.Or(row.Stock, 10), row.Effects...)
			equal(t, "the cart", alone("count_items"), strconv.Itoa(cmp.Or(row.Cart, 1)))
		})
	}
}
