package scenarios

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"sluice/internal/lab/cluster"
)

func TestGoRecords(t *testing.T) { testRecords(t, true, Build(t, "sluice/sdk/scenarios/gorecords")) }

// recordsRig is a cluster that has no tools of its own, and a worker whose app has the collection "orders".
type recordsRig struct {
	*Rig
	*runner
	t       *testing.T
	command []string
	ids     int
}

type recordsScenario struct {
	name  string
	units bool // it needs transactional functions, which Go does not have
	play  func(*recordsRig)
}

var recordsScenarios = []recordsScenario{
	{"a search sees earlier functions' writes and its own", false, (*recordsRig).ownWrites},
	{"a limited search makes up for what was taken out", false, (*recordsRig).limits},
	{"every language spells a value alike", false, (*recordsRig).spellings},
	{"a phantom is repaired, and a bystander is not", false, (*recordsRig).phantoms},
	{"a repair troubles the model only if its answer has changed", false, (*recordsRig).quietRepair},
	{"a function that throws drops its writes and keeps its reads", true, (*recordsRig).throwing},
	{"a function is never left half-done", true, (*recordsRig).halfDone},
	{"functions that are called together take turns", true, (*recordsRig).together},
	{"a long result comes in pages", false, (*recordsRig).pages},
	{"commits replay in epoch order through faults", false, (*recordsRig).faults},
}

// startDatabase returns the URL of an empty PostgreSQL database. It is nil without a build tag that allows for one.
var startDatabase func(*testing.T) string

// testRecords plays the scenarios on the embedded store, and then on PostgreSQL, which changes one setting.
func testRecords(t *testing.T, units bool, command ...string) {
	t.Parallel()
	const runtime = "[runtime]\nlease = \"1m\"\n"
	binary := Build(t, "sluice/cmd/sluice")
	t.Run("embedded", func(t *testing.T) { playRecords(t, Start(t, binary, runtime), units, command) })
	if startDatabase != nil {
		t.Run("PostgreSQL", func(t *testing.T) {
			url := startDatabase(t)
			r := &recordsRig{Rig: Start(t, binary, fmt.Sprintf("%srecords = %q", runtime, url)), t: t, command: command}
			playRecords(t, r.Rig, units, command)
			r.runner = r.worker()
			r.triggers(url)
			r.orderOfWrites(url)
		})
	}
}

func playRecords(t *testing.T, rig *Rig, units bool, command []string) {
	for _, s := range recordsScenarios {
		if s.units && !units {
			continue
		}
		t.Run(s.name, func(t *testing.T) {
			r := &recordsRig{Rig: rig, t: t, command: command}
			r.runner = r.worker()
			s.play(r)
		})
	}
}

func (r *recordsRig) worker() *runner { return startRunner(r.t, r.command, r.GatewayList()) }

type op = []any

func calling(operations ...op) object { return object{"call": operations} }
func trying(operations ...op) object  { return object{"try": operations} }
func setOrder(key, by string) op      { return op{"set", key, object{"by": by}} }
func findBy(by string) op             { return op{"find", object{"by": by}, object{}} }

var thinking = object{"think": true}

func (r *recordsRig) start(script ...object) job {
	r.ids++
	return r.order("run", object{"id": fmt.Sprint(r.t.Name(), "/", r.ids), "script": script})
}

// answers returns what each call of a workflow that commits was told.
func (r *recordsRig) answers(j job) string {
	r.t.Helper()
	done := j.done()
	equal(r.t, "the error", done.Error, failure{})
	return strings.ReplaceAll(fmt.Sprint(done.Value), "<nil>", "_")
}

func (r *recordsRig) expect(want string, script ...object) {
	r.t.Helper()
	equal(r.t, "the answers", r.answers(r.start(script...)), want)
}

func (r *recordsRig) commit(operations ...op) {
	r.t.Helper()
	r.answers(r.start(calling(operations...)))
}

func (j job) thinks()   { j.t.Helper(); j.await("thinking", j.owns) }
func (j job) goesOn()   { j.send(object{"op": "go", "job": j.id}) }
func (j job) rethinks() { j.t.Helper(); j.goesOn(); j.thinks(); j.goesOn() }

func (r *recordsRig) ownWrites() {
	r.commit(setOrder("own/1", "ada"), setOrder("own/2", "ada"), setOrder("own/3", "bob"), setOrder("owner", "eve"))
	byPrefix := op{"find", object{}, object{"prefix": "own/"}}
	r.expect("[[_ _ [own/0 own/1]] [_ _ [own/0 own/3] [own/0 own/2 own/3] _]]",
		calling(setOrder("own/0", "ada"), setOrder("own/2", "bob"), findBy("ada")),
		calling(op{"delete", "own/1"}, setOrder("own/3", "ada"), findBy("ada"), byPrefix, op{"get", "own/1"}))
	r.expect("[[[own/0 own/3] [own/0 own/2 own/3]]]", calling(findBy("ada"), byPrefix))
}

// triggers has each new order "sale/..." set the n of the order "sold".
func (r *recordsRig) triggers(url string) {
	db, err := pgx.Connect(r.t.Context(), url)
	must(r.t, err)
	defer db.Close(r.t.Context())
	_, err = db.Exec(r.t.Context(), `CREATE FUNCTION sell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		UPDATE records_orders SET value = value::jsonb || jsonb_build_object('n', substr(NEW.key, 6)::int) WHERE key = 'sold'; RETURN NULL; END $$;
		CREATE TRIGGER sell AFTER INSERT ON records_orders FOR EACH ROW WHEN (NEW.key LIKE 'sale/%') EXECUTE FUNCTION sell()`)
	must(r.t, err)
	r.commit(setOrder("sold", "ada"))
	get := op{"get", "sold"}
	r.expect("[[0 _] [7 _]]", calling(get, setOrder("sale/7", "ada")), calling(get, op{"count", "sold"}))
	mentions(r.t, r.start(calling(get, setOrder("sale/20", "ada"), op{"count", "sold"})).done().Error.Reason, "a trigger has changed orders/sold")
	r.expect("[[8]]", calling(get))
}

// orderOfWrites has a trigger list the writes that reach the database, where a foreign key would see them too.
func (r *recordsRig) orderOfWrites(url string) {
	db, err := pgx.Connect(r.t.Context(), url)
	must(r.t, err)
	defer db.Close(r.t.Context())
	_, err = db.Exec(r.t.Context(), `CREATE TABLE writes (n serial, what text);
		CREATE FUNCTION list() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO writes (what) VALUES (coalesce(NEW.key || '=' || (NEW.value->>'by'), '-' || OLD.key)); RETURN NULL; END $$;
		CREATE TRIGGER list AFTER INSERT OR UPDATE OR DELETE ON records_orders FOR EACH ROW EXECUTE FUNCTION list()`)
	must(r.t, err)
	expect := func(want string, operations ...op) {
		r.commit(operations...)
		var got string
		must(r.t, db.QueryRow(r.t.Context(), `WITH made AS (DELETE FROM writes RETURNING *) SELECT string_agg(what, ' ' ORDER BY n) FROM made`).Scan(&got))
		equal(r.t, "the writes", got, want)
	}
	expect("head=1 line=1 head=2", setOrder("head", "1"), setOrder("line", "1"), setOrder("head", "2"))
	expect("-head head=3", op{"delete", "head"}, setOrder("head", "3"))
	expect("head=5 a=1 head=6 b=1 head=7",
		setOrder("head", "4"), setOrder("head", "5"), setOrder("a", "1"), setOrder("head", "6"), setOrder("b", "1"), setOrder("head", "7"))
	expect("line=2 new=1 line=3 -head line=4",
		setOrder("line", "2"), setOrder("new", "1"), setOrder("line", "3"), op{"delete", "head"}, setOrder("line", "4"))
	var lines []op // with a put of their total after each, they would exceed max_calls
	for i := range 150 {
		lines = append(lines, setOrder(fmt.Sprint("line/", i), "1"), setOrder("head", fmt.Sprint(i)))
	}
	r.commit(lines...)
}

func (r *recordsRig) limits() {
	r.commit(setOrder("few/1", "few"), setOrder("few/2", "few"), setOrder("few/3", "few"), setOrder("few/4", "few"), setOrder("few/5", "few"))
	first := func(more object) op { return op{"find", object{"by": "few"}, more} }
	r.expect("[[_] [_ [few/3]] [[few/4 few/5]]]",
		calling(op{"delete", "few/1"}),
		calling(setOrder("few/2", "other"), first(object{"limit": 1})),
		calling(first(object{"limit": 3, "after": "few/3"})))
}

// spellings has a caller with no SDK write what no runner would: 7.0, an escaped letter, and a member that the type lacks.
func (r *recordsRig) spellings() {
	r.overHTTP("orders.put", `{"key":"spelled/\ud83d\ude00","value":{"extra":[1],"paid":true,"n":7.0,"by":"\u00e9"}}`)
	within := object{"prefix": "spelled/"}
	r.expect("[[_ [spelled/😀] [spelled/😀] [spelled/😀] [] [spelled/～ spelled/😀]]]", calling(
		setOrder("spelled/～", "7"), op{"find", object{"by": "é"}, within}, op{"find", object{"n": 7}, within},
		op{"find", object{"paid": true}, within}, op{"find", object{"n": 1}, within}, op{"find", object{}, within}))
}

func (r *recordsRig) phantoms() {
	j := r.start(calling(findBy("room 7")), thinking, calling(setOrder("room/a", "room 7")))
	j.thinks()
	r.commit(setOrder("room/b", "room 7"))
	j.rethinks()
	equal(r.t, "the answers after a phantom", r.answers(j), "[[[room/b]] [_]]")

	j = r.start(calling(findBy("room 7")), thinking, calling(setOrder("room/c", "room 7")))
	j.thinks()
	r.commit(setOrder("room/d", "room 8"))
	j.goesOn()
	done := j.done()
	equal(r.t, "the repairs and the error after a bystander", []any{done.Repairs, done.Error}, []any{0, failure{}})
}

func (r *recordsRig) quietRepair() {
	r.commit(setOrder("quiet", "counter"))
	j := r.start(calling(op{"count", "quiet"}), thinking)
	j.thinks()
	r.commit(op{"count", "quiet"})
	j.goesOn()
	equal(r.t, "the repairs", j.done().Repairs, 1) // and not "thinking"
	r.expect("[[2]]", calling(op{"get", "quiet"}))
}

func (r *recordsRig) throwing() {
	r.commit(setOrder("throw/read", "x"))
	harmless := op{"try", []op{{"get", "throw/inner"}, {"throw"}}}
	r.expect("[thrown [_ thrown 1 _]]",
		trying(setOrder("throw/dropped", "x"), op{"throw"}),
		calling(op{"count", "throw/read"}, harmless, op{"get", "throw/read"}, op{"get", "throw/dropped"}))

	j := r.start(trying(op{"get", "throw/read"}, op{"throw"}), thinking)
	j.thinks()
	r.commit(op{"count", "throw/read"})
	j.goesOn()
	equal(r.t, "the repairs of a run whose only read was in a function that threw", j.done().Repairs, 1)
	equal(r.t, "the error of a workflow that lets it through", r.start(calling(op{"get", "throw/read"}, op{"throw"})).done().Error.Type, "own")
}

func (r *recordsRig) halfDone() {
	huge := setOrder("half/huge", strings.Repeat("x", 100_000))
	r.expect("[thrown thrown thrown thrown]",
		trying(huge), trying(setOrder("half/1", "half"), setOrder("half//2", "half")),
		trying(setOrder("half/1", "half"), op{"set", "half/2", object{"by": 7}}), trying(op{"find", object{"colour": "red"}, object{}}))
	if done := r.start(trying(setOrder("half/1", "half"), huge)).done(); done.Error.Type == "" {
		r.t.Errorf("a function had one of its two writes refused, and its workflow committed: %+v", done)
	}
	equal(r.t, "the error of a workflow that catches a function's error after its mail",
		r.start(trying(setOrder("half/1", "half"), op{"mail", "lost"}, op{"throw"})).done().Error.Type, "own")
	r.expect("[[[] _]]", calling(findBy("half"), op{"mail", "sent"}))
	equal(r.t, "the first mail", r.await("mailed", func(e event) bool { return e.Job == 0 }).Value, "sent")
	r.Drain(r.t) // or the next scenario's worker would be given the mail again
}

func (r *recordsRig) together() {
	count := []op{{"count", "together"}}
	r.commit(setOrder("together", "counter"))
	r.expect("[[5]]", object{"together": [][]op{count, count, count, count, count}}, calling(op{"get", "together"}))
}

func (r *recordsRig) pages() {
	var want []string
	for range 5 {
		var operations []op
		for range 210 {
			want = append(want, fmt.Sprintf("page/%04d", len(want)))
			operations = append(operations, setOrder(want[len(want)-1], "page"))
		}
		r.commit(operations...)
	}
	r.expect(fmt.Sprintf("[[%v]]", want), calling(findBy("page")))
}

// faults has two workers add and remove the orders of three customers, who may have three each. A workflow
// whose worker is killed is run again under its id, so every one has an epoch and the answer that it committed with.
func (r *recordsRig) faults() {
	type toggle struct {
		job
		by, key string
		done    event
	}
	var all []*toggle
	workers := []*runner{r.runner, r.worker()}
	submit := func(w *toggle, worker *runner) {
		w.job = worker.order("run", object{"id": w.key, "script": []object{calling(op{"toggle", w.by, w.key})}})
	}
	for _, strike := range r.strikes() {
		batch := len(all)
		for i := range 60 {
			all = append(all, &toggle{by: fmt.Sprint("customer ", i%3), key: fmt.Sprintf("fault/%03d", len(all))})
			submit(all[len(all)-1], workers[i%2])
		}
		all[batch+1].done = all[batch+1].job.done()
		mend := strike()
		must(r.t, workers[0].process.Kill())
		workers[0] = r.worker()
		for i, w := range all[batch:] {
			if i%2 == 0 {
				submit(w, workers[0])
			}
		}
		for _, w := range all[batch:] {
			if w.done.Event == "" {
				w.done = w.job.done()
			}
			equal(r.t, "the error of "+w.key, w.done.Error, failure{})
		}
		mend()
	}

	slices.SortFunc(all, func(a, b *toggle) int { return cmp.Compare(a.done.Epoch, b.done.Epoch) })
	orders := map[string][]string{}
	for _, w := range all {
		equal(r.t, "what "+w.key+" found", fmt.Sprint(w.done.Value), fmt.Sprintf("[[%v]]", orders[w.by]))
		if len(orders[w.by]) < 3 {
			orders[w.by] = slices.Sorted(slices.Values(append(orders[w.by], w.key)))
		} else {
			orders[w.by] = orders[w.by][1:]
		}
	}
	r.runner = workers[0]
	for _, by := range slices.Sorted(maps.Keys(orders)) {
		r.expect(fmt.Sprintf("[[%v]]", orders[by]), calling(findBy(by)))
	}
}

// strikes returns the faults, each of which returns what mends it.
func (r *recordsRig) strikes() []func() (mend func()) {
	leader := func() (p *cluster.Process) {
		Await(r.t, "a leader", func() bool { p = r.Leader(r.t.Context()); return p != nil })
		return p
	}
	caughtUp := func(p *cluster.Process) {
		Await(r.t, p.Name+" to catch up", func() bool { return r.CaughtUp(r.t.Context(), p) })
	}
	return []func() func(){
		func() func() {
			r.Restart(r.t, r.Gateways[0])
			r.Restart(r.t, r.Gateways[1])
			return func() {}
		},
		func() func() {
			p := leader()
			p.Kill()
			return func() { must(r.t, r.Wipe(p)); must(r.t, p.Start()); caughtUp(p) }
		},
		func() func() {
			p := leader()
			p.Pause()
			return func() { p.Resume(); caughtUp(p) }
		},
		func() func() {
			for _, p := range r.Replicas {
				p.Kill()
			}
			for _, p := range r.Replicas {
				must(r.t, p.Start())
			}
			return func() {}
		},
	}
}

// overHTTP commits a workflow of one call, and returns its answer.
func (r *recordsRig) overHTTP(tool, arguments string) any {
	r.ids++
	var answer struct{ Answer struct{ Value any } }
	for _, request := range [][2]string{{"Begin", ""}, {"Call", fmt.Sprintf(`,"tool":%q,"arguments":%s`, tool, arguments)}, {"Commit", `,"calls":1`}} {
		body := fmt.Sprintf(`{"workflow":"%s/%d","attempt":1%s}`, r.t.Name(), r.ids, request[1])
		response, err := http.Post("http://"+r.Gateways[0].Addr+"/v1/"+request[0], "application/json", strings.NewReader(body))
		must(r.t, err)
		equal(r.t, "the status of "+body, response.StatusCode, http.StatusOK)
		must(r.t, errors.Join(json.NewDecoder(response.Body).Decode(&answer), response.Body.Close()))
	}
	return answer.Answer.Value
}
