package catalog

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/transport/wire"
)

const examplePath = "../../examples/tidewater/sluice.toml"

func example(t testing.TB) *Catalog {
	for _, service := range []string{"INVENTORY", "LEDGER", "CARRIER", "EMAIL"} {
		t.Setenv(service+"_URL", "http://127.0.0.1:1")
	}
	c, err := Load(examplePath)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestExampleListsItsTools(t *testing.T) {
	var got []string
	for _, tool := range example(t).List() {
		got = append(got, tool.Name+" "+tool.Tier+map[bool]string{true: " blind"}[tool.Blind]+map[bool]string{true: " held"}[tool.Held])
	}
	want := []string{
		"balance read", "book irreversible held", "charge reversible", "check read", "credit reversible",
		"delete bufferable blind", "email irreversible blind held", "get read", "hold reversible",
		"put bufferable blind", "quote read", "reserve bufferable", "restock bufferable blind",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestSettingsHaveDefaultsAndAnOrder(t *testing.T) {
	want := &wire.Settings{
		LeaseUs: 3e6, RelayLeaseUs: 2e6, IdleUs: 30e6, BudgetUs: 250e3, QueueUs: 3e6,
		RecordMemoryUs: 30e6, OutcomeMemoryUs: 86400e6, MaxOpen: 500_000, MaxApprovals: 1000,
	}
	for _, name := range []string{"carrier", "email", "inventory", "ledger"} {
		want.Services = append(want.Services, &wire.ServiceLimits{Name: name, Concurrency: 16384, MaxBacklog: 5e6, KeyLifetimeMs: 86400e3})
	}
	want.Services[0].Mixed = true // it has holds and bookings
	want.Routes = []*wire.Route{
		{Name: "tools.book", Service: "carrier"},
		{Name: "tools.charge", Service: "ledger"},
		{Name: "tools.credit", Service: "ledger"},
		{Name: "tools.email", Service: "email"},
		{Name: "tools.hold", Service: "carrier"},
		{Name: "records.inventory", Service: "inventory"},
		{Name: "records.ledger", Service: "ledger"},
	}
	got := example(t).Settings()
	for _, route := range got.Routes {
		route.Terms = 0 // terms_test.go has what these depend on
	}
	for _, service := range want.Services {
		service.Definition = example(t).Services[service.Name].Definition
	}
	if !proto.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestBindRecordTools(t *testing.T) {
	c := example(t)
	for _, test := range []struct {
		tool, arguments, resource string
		op                        *wire.Op
	}{
		{"get", `{"key":"stock/5"}`, "inventory/stock/5", &wire.Op{}},
		{"check", `{"key":"a","qty":3}`, "inventory/a", &wire.Op{Kind: wire.Op_CHECK, Min: new(int64(3))}},
		{"reserve", `{"qty":3,"key":"a"}`, "inventory/a", &wire.Op{Kind: wire.Op_ADD, Delta: -3, Min: new(int64(0))}},
		{"restock", `{"k\u0065y":"\u0061\/b","qty":3}`, "inventory/a/b", &wire.Op{Kind: wire.Op_ADD, Delta: 3}},
		{"put", `{"key":"a", "value": 0}`, "inventory/a", &wire.Op{Kind: wire.Op_PUT, Value: []byte("0")}},
		{"delete", `{"key":"a"}`, "inventory/a", &wire.Op{Kind: wire.Op_DELETE}},
		{"charge", `{"account":"c/9","amount":5,"memo":""}`, "ledger/c/9", &wire.Op{Kind: wire.Op_ADD, Delta: -5, Min: new(int64(0))}},
	} {
		call, err := c.Tools[test.tool].Bind(test.arguments)
		if err != nil || !slices.Equal(call.Resources, []string{test.resource}) || !proto.Equal(call.Op, test.op) {
			t.Errorf("%s %s: got %+v, %v", test.tool, test.arguments, call, err)
		}
	}
}

func TestBindHeldTool(t *testing.T) {
	call, err := example(t).Tools["email"].Bind(`{ "subject": "order/1", "memo": "\u007b{sluice:7}}", "body": "{{sluice:2.reference}} {{sluice:7.a}}" }`)
	if err != nil {
		t.Fatal(err)
	}
	const compact = `{"subject":"order/1","memo":"{{sluice:7}}","body":"{{sluice:2.reference}} {{sluice:7.a}}"}`
	if string(call.Arguments) != compact || call.OrderingKey != "mail/order/1" || call.Resources[0] != "mail/order/1" || len(call.References) != 3 || call.References[1].Call != 2 {
		t.Errorf("got %+v with %s", call, call.Arguments)
	}
}

var badArguments = []struct{ tool, arguments, want string }{
	{"get", ``, "missing property 'key'"},
	{"get", `[]`, "not a JSON object"},
	{"get", `{"key":"a"} x`, "not a JSON object"},
	{"get", `{"key":5}`, "'/key': got number, want string"},
	{"get", `{"key":"a","other":1}`, "'other' not allowed"},
	{"get", `{"key":"a","k\u0065y":"b"}`, "duplicate"},
	{"get", "{\"key\":\"a\xff\"}", "invalid UTF-8"},
	{"get", `{"key":"\ud800"}`, "surrogate"},
	{"get", `{"key":"a/../b"}`, `argument "key" must not be empty`},
	{"get", `{"key":"a/"}`, `argument "key" must not be empty`},
	{"get", `{"key":"a\r\nb"}`, "control character"},
	{"get", `{"key":"` + strings.Repeat("a", 600) + `"}`, "longer than 512"},
	{"get", `{"key":` + strings.Repeat("[", 100) + strings.Repeat("]", 100) + `}`, "nested"},
	{"reserve", `{"key":"a","qty":-1}`, "minimum"},
	{"reserve", `{"key":"a","qty":1.0}`, `argument "qty" must be an integer`},
	{"reserve", `{"key":"a","qty":9007199254740992}`, `argument "qty" must be an integer`},
	{"reserve", `{"key":"a","qty":1e999999999}`, "exponent"},
	{"charge", `{"account":"a","amount":1,"memo":"{{sluice:0}}"}`, "only a held call"},
	{"book", `{"subject":"a","memo":"{{sluice:5f:0.parcels[0].ref}}"}`, "is not a placeholder"},
	{"book", `{"subject":"a","memo":"{{{SLUICE:5F:0.REF}}"}`, "is not a placeholder"},
	{"book", `{"subject":"a","memo":"{{sluice:5f:0.ref"}`, "is not a placeholder"},
	{"book", `{"subject":"a","memo":"{{sluice:secret}}/track/77"}`, "is not a placeholder"},
	{"book", `{"subject":"{{sluice:0.id}}","memo":""}`, "depends on a placeholder"},
}

func TestBindSaysWhatIsWrong(t *testing.T) {
	c := example(t)
	for _, test := range badArguments {
		_, err := c.Tools[test.tool].Bind(test.arguments)
		if err.GetCode() != api.Error_INVALID || !strings.Contains(err.Message, test.want) || !strings.Contains(err.Message, test.tool) {
			t.Errorf("%s %.40s: got %v, want %q", test.tool, test.arguments, err, test.want)
		}
	}
	if _, err := c.Tools["get"].Bind(strings.Repeat(" ", 64<<10+1)); err.GetCode() != api.Error_TOO_LARGE {
		t.Errorf("oversized arguments: got %v", err)
	}
}

func BenchmarkBind(b *testing.B) {
	c := example(b)
	for tool, arguments := range map[string]string{
		"reserve": `{"key":"stock/12345","qty":3}`,
		"email":   `{"subject":"order/1","memo":"w-123456/4","body":"7, {{sluice:3.reference}}","padding":"` + strings.Repeat("x", 300) + `"}`,
	} {
		library := *c.Tools[tool]
		library.schema = &schema{full: library.schema.full}
		for name, tool := range map[string]*Tool{tool: c.Tools[tool], tool + "-library": &library} {
			b.Run(name, func(b *testing.B) {
				for b.Loop() {
					if _, err := tool.Bind(arguments); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
