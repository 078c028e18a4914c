package workload

import (
	"errors"
	"io/fs"
	"reflect"
	"strings"
	"testing"
	"time"

	"sluice/workloads"
)

const small = `
workers = 4
load = [{ for = "10s", rate = 1000 }, { for = "5s", rate = 0 }, { for = "10s", rate = 200.5 }]
[keys]
stock = { kind = "record", count = 3, zipf = 2, initial = 9 }
customer = { kind = "account", count = 100 }
[services]
latency = ["50ms", "2s"]
error = 0.1
dedupe = "lookup"
reject = 0.5
[services.email]
error = 0
dedupe = "none"
[[shape]]
name = "a"
weight = 3
think = ["10ms", "1s"]
abort = 0.2
steps = ["get stock", "reserve? stock.2", "quote", "charge customer", "put stock.3", "email stock"]
[[shape]]
name = "b"
weight = 1
steps = ["quote"]
[[fault]]
at = "1s"
do = "outage"
target = "email"
for = "2s"
`

func mustParse(t *testing.T, text string) *Workload {
	t.Helper()
	w, err := Parse("dir/small.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s = %+v, want %+v", what, got, want)
	}
}

func TestDefaultsAndOverrides(t *testing.T) {
	w := mustParse(t, small)
	latency := Range{50 * time.Millisecond, 2 * time.Second}
	equal(t, "name", w.Name, "small")
	equal(t, "times", []time.Duration{w.Warmup, w.Patience, w.Duration()}, []time.Duration{10 * time.Second, time.Minute, 25 * time.Second})
	equal(t, "services", w.Services, map[string]Service{
		Inventory: {Latency: latency, Error: 0.1, Dedupe: DedupeKey},
		Ledger:    {Latency: latency, Error: 0.1, Dedupe: DedupeKey},
		Carrier:   {Latency: latency, Error: 0.1, Dedupe: DedupeLookup, Reject: 0.5},
		Email:     {Latency: latency, Dedupe: DedupeNone},
	})
	equal(t, "steps", w.Shapes[0].Steps, []Step{
		{Get, false, 0}, {Reserve, true, 1}, {Quote, false, NoSlot}, {Charge, false, 2}, {Put, false, 3}, {Mail, false, 0},
	})
	equal(t, "shape", *w.Shapes[1], Shape{Name: "b", Weight: 1, Steps: []Step{{Quote, false, NoSlot}}, QtyLow: 1, QtyHigh: 5, Branches: 1, Payload: 300})
	equal(t, "faults", w.Faults, []Fault{{At: time.Second, Do: Outage, Target: Email, For: 2 * time.Second, Count: 1}})
	equal(t, "initial", w.KeyspaceOf("stock/2").Initial, 9)
}

func TestMistakesNameFileAndKey(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"workers = 4", "workers = 4\nwrokers = 4", "wrokers: unknown key"},
		{"workers = 4", "workers = 0", "workers: must be"},
		{"workers = 4", `workers = "4"`, "workers: line 2"},
		{"rate = 0", "rate = nan", "load[2].rate"},
		{"rate = 0", "rate = 0, burst = 1", "burst: unknown key"},
		{`for = "5s", `, "", "load[2].for: is missing"},
		{"zipf = 2", "skew = 2", "skew: unknown key"},
		{`kind = "account"`, `kind = "wallet"`, "keys.customer.kind"},
		{"services.email", "services.fax", "services.fax: unknown key"},
		{"services.email", "services.ledger", "services.ledger.dedupe"},
		{`dedupe = "none"`, "reject = 0.1", "services.email.reject"},
		{"error = 0.1", "error = 0.6\nlate = 0.6", "add up to more than 1"},
		{`["50ms", "2s"]`, `["3s", "2s"]`, "services.latency"},
		{`["10ms", "1s"]`, `["0s", "1s"]`, "shape[1].think"},
		{"abort = 0.2", "abort = 2", "shape[1].abort"},
		{"abort = 0.2", "qty = [5, 1]", "shape[1].qty"},
		{"abort = 0.2", "aborts = 0.2", "shape.aborts: unknown key"},
		{`name = "b"`, `name = "a"`, "shape[2].name"},
		{"get stock", "steal stock", `shape[1].steps: unknown step "steal stock"`},
		{"get stock", "get stok", `unknown keyspace "stok"`},
		{"get stock", "get customer", `kind "record"`},
		{"get stock", "get stock.1", "further keys"},
		{"get stock", "get stock.4", "only 3 keys"},
		{"workers = 4", "workers = 4\ninventory = \"oracle\"", "inventory: "},
		{"initial = 9", "initial = 9, max = 10", "keys.stock.max: needs inventory"},
		{"count = 100", "count = 100, max = 10", "keys.customer.max: only records"},
		{"[[fault]]", "[[outsider]]\nstep = \"put stock\"\nrate = 1\n[[fault]]", "outsider[1].step: needs inventory"},
		{"[[fault]]", "[[outsider]]\nstep = \"get stock\"\nrate = 1\n[[fault]]", "outsider[1].step"},
		{"[[fault]]", "[[outsider]]\nstep = \"credit customer\"\n[[fault]]", "outsider[1].rate: is missing"},
		{"\"outage\"\ntarget = \"email\"", "\"kill\"\ntarget = \"inventory\"", "fault[1].target: needs inventory"},
		{"workers = 4", "workers = 4\nledger = \"postgres\"", "ledger: needs inventory"},
		{"workers = 4", "workers = 4\nschema = \"keyed\"", "schema: needs inventory"},
		{"workers = 4", "workers = 4\nschema = \"star\"", `schema: "star"`},
		{"workers = 4", "workers = 4\nrtt = \"-1ms\"", "rtt: "},
		{`dedupe = "none"`, "rate = 0", "services.email.rate: must be above 0"},
		{"\"outage\"\ntarget = \"email\"", "\"failover\"\ntarget = \"ledger\"", "fault[1].target: needs ledger"},
		{"\"outage\"\ntarget = \"email\"", "\"delay\"\ntarget = \"leader\"", "fault[1].by: is missing"},
		{"\"outage\"\ntarget = \"email\"", "\"hide\"\ntarget = \"gateway\"", "fault[1].target"},
		{"\"outage\"\ntarget = \"email\"", "\"wipe\"\ntarget = \"zone\"", "fault[1].target"},
		{`for = "2s"`, "for = \"2s\"\nby = \"1s\"", "fault[1].by: only a delay"},
		{`do = "outage"`, `do = "failover"`, "fault[1].target"},
		{`do = "outage"`, `do = "melt"`, "fault[1].do"},
		{`do = "outage"`, `do = "kill"`, "fault[1].target"},
		{`for = "2s"`, "for = \"2s\"\nevery = \"0s\"", "fault[1].every"},
	} {
		_, err := Parse("x.toml", []byte(strings.Replace(small, c.old, c.new, 1)))
		if err == nil || !strings.HasPrefix(err.Error(), "x.toml: ") || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want an error with %q", c.new, err, c.want)
		}
	}
}

func TestScaleLeavesTheOriginal(t *testing.T) {
	w := mustParse(t, strings.Replace(small, `dedupe = "none"`, "rate = 30", 1))
	half := w.Scale(0.5)
	equal(t, "a service's rates", []float64{w.Services[Email].Rate, half.Services[Email].Rate}, []float64{30, 15})
	equal(t, "workers", []int{w.Workers, half.Workers, w.Scale(0.001).Workers}, []int{4, 2, 1})
	equal(t, "rates", []float64{w.Load[0].Rate, half.Load[0].Rate}, []float64{1000, 500})
}

// FuzzParse starts from the public workloads, which must all parse. Whatever
// parses must be safe to draw from. Fuzz with -fuzzminimizetime 10x, or the time
// goes into shrinking those files.
func FuzzParse(f *testing.F) {
	files, _ := fs.Glob(workloads.Files, "*.toml")
	for _, file := range files {
		data, _ := workloads.Files.ReadFile(file)
		if _, err := Parse(file, data); err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Add([]byte(small))
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := Parse("fuzz.toml", data)
		if err != nil {
			if _, ok := errors.AsType[*Error](err); !ok {
				t.Fatalf("untyped error: %v", err)
			}
			return
		}
		for a := range w.Arrivals(1) {
			p := w.Plan(1, a.Index, 0)
			if think := p.Think(0, 0); think < 0 || think > p.Shape.Think.High {
				t.Fatalf("pause %v is outside %v", think, p.Shape.Think)
			}
			if a.Index == 20 {
				break
			}
		}
	})
}
