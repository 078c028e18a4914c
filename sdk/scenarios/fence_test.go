//go:build integration || python

package scenarios

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice/client"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// pending is the value that waits in the lane. The clauses call it P.
const pending = 987654320

const refusingPending = `
CREATE TABLE refused (key text);
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	IF NEW.key IN (SELECT key FROM refused) THEN RAISE 'it is refused'; END IF;
	RETURN NEW;
END $$;
CREATE TRIGGER refuse BEFORE UPDATE ON records_money FOR EACH ROW WHEN (NEW.value::text = '%d') EXECUTE FUNCTION refuse()`

// A fenceClause is a program that reads 10, and adds 1 while another workflow's P is in the lane. Then it does its own operations.
type fenceClause struct {
	name, then string
	first      []string // operations before the read
	unseenRuns int      // which end before they show anything
	accepted   bool     // that P
	seen       string   // by each run. A run that has come to the end of its script has a "." after its value
	clause
}

var fence = []fenceClause{
	{name: "a repair commits on a pending value that commits", accepted: true, then: chargeA, seen: "10. P."},
	{name: "a repair is discarded with its pending value", then: chargeA, seen: "10. P. 10."},
	{name: "a held call may follow from a pending value", accepted: true, then: byRun(mail("a"), mail("b")), seen: "10. P.", clause: clause{effects: "email(b)"}},
	{name: "but is not sent unless that commits", then: byRun(mail("a"), mail("b"), mail("c")), seen: "10. P. 10.", clause: clause{effects: "email(c)"}},
	{name: "a step waits for the verdict", accepted: true, then: `["step","fresh","a"]`, seen: "10. P P."},
	{name: "a step never sees a refused value", then: `["step","fresh","a"]`, seen: "10. P 10."},
	{name: "a recorded step is reused", accepted: true, then: `["step","pure_fresh","a"]`, seen: "10. P."},
	{name: "to catch the end of a fenced run changes nothing", accepted: true, then: `["try",["step","fresh","a"]]`, seen: "10. P. P."},
	{name: "no new call is made", then: byRun(chargeA, chargeB, chargeA), seen: "10. P 10."},
	{name: "no call is undone", then: byRun(chargeA, "", chargeA), seen: "10. P. 10."},
	{name: "nothing new is read", then: byRun("", `["get","products","K"]`, ""), seen: "10. P 10."},
	{name: "no snapshot is taken", then: byRun("", `["snapshot",[["get","products","K"]]]`, ""), seen: "10. P 10."},
	{name: "nor replayed", first: []string{byRun("", `["wait"]`, ""), `["snapshot",[]]`}, then: chargeA, seen: "10. 10.", unseenRuns: 1},
	{name: "nobody is asked", then: byRun("", `["pause","why?"]`, ""), seen: "10. P 10.", clause: clause{submitTo: "play"}},
	{name: "a decline on a refused value reaches nobody", then: byRun("", `["raise"]`, ""), seen: "10. P 10."},
	{name: "nor does a deliberate no", then: byRun("", `["fail"]`, ""), seen: "10. P 10.", clause: clause{submitTo: "play"}},
	{name: "nor an exit", then: byRun("", `["quit"]`, ""), seen: "10. P 10."},
	{name: "nor a broken rule", then: byRun("", `["keep"], ["function",[["kept",["delete","money","K"]]]]`, ""), seen: "10. P 10."},
	{
		name: "a decline counts once its value has committed", accepted: true, then: byRun("", `["raise"]`), seen: "10. P",
		clause: clause{refused: "its own error", stored: records{"money/K": fmt.Sprint(pending)}},
	},
}

func byRun(operations ...string) string {
	return `["by_run",[` + strings.Join(operations, "],[") + `]]`
}

func mail(text string) string { return `["call","email",{"order":"K","text":"` + text + `"}]` }

func init() { testFence = playTheFence }

func playTheFence(t *testing.T, command []string) {
	db, shop := pgtest.Start(t), newShop(t)
	gate := db.Gate(t, fmt.Sprint(pending))
	config := strings.Replace(shop.config(time.Minute), "[runtime]", "[runtime]\nrecords = 'db'\nrepair_queue = '1m'", 1)
	config += fmt.Sprintf("[services.db]\ndriver = 'postgres'\nurl = %q\ntimeout = '1m'\n[records.money]\nchains = true", gate.URL)
	rig := Start(t, Build(t, "sluice/cmd/sluice"), config)
	r := startRunner(t, command, rig.GatewayList())
	c, err := client.Dial(t.Context(), client.Config{Gateways: rig.GatewayAddrs()})
	must(t, err)
	defer c.Close()
	(&performance{runner: r, client: c, key: "first"}).put("money", "0") // which makes the table
	db.Run(t, fmt.Sprintf(refusingPending, pending))
	for i, f := range fence {
		t.Run(f.name, func(t *testing.T) {
			r.t = t
			p := &performance{runner: r, rig: rig, shop: shop, client: c, key: fmt.Sprintf("key%03d", i)}
			p.play(f.on(db, gate))
			equal(t, "what the runs saw", p.valuesSeen(len(f.first)), f.seen)
		})
	}
}

func (f fenceClause) on(db *pgtest.Database, gate *pgtest.Gate) clause {
	c, ended := f.clause, make(chan error, 1)
	c.script = `[` + strings.Join(append(f.first, ""), ",") + `["get","money","K"], ["show"], ["wait"], ["add","K",1], ` + f.then + `, ["show"]]`
	if c.submitTo == "" {
		c.repairs = strings.Count(f.seen, " ") + f.unseenRuns
	}
	if c.stored == nil {
		c.stored = records{"money/K": map[bool]string{true: fmt.Sprint(pending + 1), false: "11"}[f.accepted]}
	}
	if strings.Contains(f.then, "charge") {
		c.effects = "charge(a)"
	}
	c.meanwhile = func(p *performance) {
		if !f.accepted {
			db.Run(p.t, "INSERT INTO refused VALUES ($1)", p.key)
		}
		var arrived atomic.Bool
		go func() { ended <- p.putPending(func() { gate.Close(func() { arrived.Store(true) }) }) }()
		Await(p.t, "P in its lane", arrived.Load)
	}
	c.inRepair = func(*performance) { gate.Open() }
	c.check = func(p *performance) { equal(p.t, "whether P has committed", <-ended == nil, f.accepted) }
	return c
}

func (p *performance) putPending(beforeCommit func()) error {
	_, err := client.Run(context.Background(), p.client, client.Workflow{ID: p.key + "/pending"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		if tx.Run() == 1 && tx.Attempt().Number == 1 {
			defer beforeCommit()
		}
		return client.Call[any](ctx, tx, "money.put", client.Args{"key": p.key, "value": pending})
	})
	return err
}

func (p *performance) valuesSeen(skipped int) (seen string) {
	for _, answers := range p.shown {
		if len(answers) == skipped+1 {
			value, _ := json.Marshal(answers[skipped])
			seen += " " + string(value)
		} else {
			seen += "."
		}
	}
	return strings.ReplaceAll(strings.TrimSpace(seen), fmt.Sprint(pending), "P")
}
