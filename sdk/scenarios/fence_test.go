//go:build integration || python

package scenarios

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice/client"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// heldFifty keeps a write of 50 in its lane until the table verdicts says what becomes of it.
const heldFifty = `
CREATE TABLE verdicts (key text PRIMARY KEY, accepts bool);
CREATE SEQUENCE arrivals;
CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	PERFORM nextval('arrivals');
	WHILE NOT EXISTS (SELECT FROM verdicts WHERE key = NEW.key) LOOP PERFORM pg_sleep(0.005); END LOOP;
	IF NOT (SELECT accepts FROM verdicts WHERE key = NEW.key) THEN RAISE 'no fifties'; END IF;
	RETURN NEW;
END $$;
CREATE TRIGGER hold BEFORE UPDATE ON records_money FOR EACH ROW WHEN (NEW.value::text = '50') EXECUTE FUNCTION hold()`

// A fenceClause is a program that reads 10, and adds 1 while another workflow's 50 is in the lane. Then it does its own operations.
type fenceClause struct {
	name, then string
	accepted   bool   // the 50
	seen       string // by each run. A run that has come to the end of its script has a "." after its value
	clause
}

var fence = []fenceClause{
	{name: "a repair commits on a pending value that commits", accepted: true, then: chargeA, seen: "10. 50."},
	{name: "a repair is discarded with its pending value", then: chargeA, seen: "10. 50. 10."},
	{name: "a held call may follow from a pending value", accepted: true, then: byRun(mail("a"), mail("b")), seen: "10. 50.", clause: clause{effects: "email(b)"}},
	{name: "but is not sent unless that commits", then: byRun(mail("a"), mail("b"), mail("c")), seen: "10. 50. 10.", clause: clause{effects: "email(c)"}},
	{name: "a step waits for the verdict", accepted: true, then: `["step","fresh","a"]`, seen: "10. 50 50."},
	{name: "a step never sees a refused value", then: `["step","fresh","a"]`, seen: "10. 50 10."},
	{name: "a recorded step is reused", accepted: true, then: `["step","pure_fresh","a"]`, seen: "10. 50."},
	{name: "to catch the end of a fenced run changes nothing", accepted: true, then: `["try",["step","fresh","a"]]`, seen: "10. 50. 50."},
	{name: "no new call is made", then: byRun(chargeA, chargeB, chargeA), seen: "10. 50 10."},
	{name: "no call is undone", then: byRun(chargeA, "", chargeA), seen: "10. 50. 10."},
	{name: "nothing new is read", then: byRun("", `["get","products","K"]`, ""), seen: "10. 50 10."},
	{name: "no snapshot is taken", then: byRun("", `["snapshot",[["get","products","K"]]]`, ""), seen: "10. 50 10."},
	{name: "nobody is asked", then: byRun("", `["pause","why?"]`, ""), seen: "10. 50 10.", clause: clause{submitTo: "play"}},
	{name: "a decline on a refused value reaches nobody", then: byRun("", `["raise"]`, ""), seen: "10. 50 10."},
	{name: "nor does a deliberate no", then: byRun("", `["fail"]`, ""), seen: "10. 50 10.", clause: clause{submitTo: "play"}},
	{name: "nor a broken rule", then: byRun("", `["keep"], ["function",[["kept",["delete","money","K"]]]]`, ""), seen: "10. 50 10."},
	{
		name: "a decline counts once its value has committed", accepted: true, then: byRun("", `["raise"]`), seen: "10. 50",
		clause: clause{refused: "its own error", stored: records{"money/K": "50"}},
	},
}

func byRun(operations ...string) string {
	return `["by_run",[` + strings.Join(operations, "],[") + `]]`
}

func mail(text string) string { return `["call","email",{"order":"K","text":"` + text + `"}]` }

func init() { testFence = playTheFence }

func playTheFence(t *testing.T, command []string) {
	db, shop := pgtest.Start(t), newShop(t)
	config := strings.Replace(shop.config(time.Minute), "[runtime]", fmt.Sprintf("[runtime]\nrecords = %q", db.URL), 1)
	rig := Start(t, Build(t, "sluice/cmd/sluice"), config+"[records.money]\nchains = true")
	r := startRunner(t, command, rig.GatewayList())
	c, err := client.Dial(t.Context(), client.Config{Gateways: rig.GatewayAddrs()})
	must(t, err)
	defer c.Close()
	(&performance{runner: r, client: c, key: "first"}).put("money", "0") // which makes the table
	db.Run(t, heldFifty)
	for i, f := range fence {
		t.Run(f.name, func(t *testing.T) {
			r.t = t
			p := &performance{runner: r, rig: rig, shop: shop, client: c, key: fmt.Sprintf("key%03d", i)}
			p.play(f.on(db))
			equal(t, "what the runs saw", p.valuesSeen(), f.seen)
		})
	}
}

func (f fenceClause) on(db *pgtest.Database) clause {
	c, ended := f.clause, make(chan error, 1)
	c.script = `[["get","money","K"], ["show"], ["wait"], ["add","K",1], ` + f.then + `, ["show"]]`
	if c.submitTo == "" {
		c.repairs = strings.Count(f.seen, " ")
	}
	if c.stored == nil {
		c.stored = records{"money/K": map[bool]string{true: "51", false: "11"}[f.accepted]}
	}
	if strings.Contains(f.then, "charge") {
		c.effects = "charge(a)"
	}
	c.meanwhile = func(p *performance) {
		arrivals := func() string { return db.Text(p.t, "SELECT last_value + is_called::int FROM arrivals") }
		before := arrivals()
		go func() { ended <- p.putFifty() }()
		Await(p.t, "the 50 in its lane", func() bool { return arrivals() != before })
	}
	c.inRepair = func(p *performance) { db.Run(p.t, "INSERT INTO verdicts VALUES ($1, $2)", p.key, f.accepted) }
	c.check = func(p *performance) { equal(p.t, "whether the 50 has committed", <-ended == nil, f.accepted) }
	return c
}

func (p *performance) putFifty() error {
	_, err := client.Run(context.Background(), p.client, client.Workflow{ID: p.key + "/fifty"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return client.Call[any](ctx, tx, "money.put", client.Args{"key": p.key, "value": 50})
	})
	return err
}

func (p *performance) valuesSeen() (seen string) {
	for _, answers := range p.shown {
		if len(answers) == 1 {
			seen += fmt.Sprint(" ", answers[0])
		} else {
			seen += "."
		}
	}
	return strings.TrimSpace(seen)
}
