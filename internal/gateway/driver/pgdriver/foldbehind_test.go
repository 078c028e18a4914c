//go:build integration

package pgdriver_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	inline "sluice/internal/gateway/line"
	"sluice/internal/lab/seeds"
	"sluice/internal/transport/wire"
)

// drawnPlace is a follower's. It draws the moves, and lets another program write before each of them, and before a guard.
type drawnPlace struct {
	driver.Alone
	random  *rand.Rand
	shared  map[inline.Row]bool
	waiting []driver.Intent
	meddle  func()
}

func (p *drawnPlace) Follows() bool              { return true }
func (p *drawnPlace) Shares(row inline.Row) bool { return p.shared[row] }

func (p *drawnPlace) Await(context.Context, inline.Stage, time.Duration) inline.Stage {
	return inline.Committing
}

func (p *drawnPlace) Reach(stage inline.Stage, _ int) {
	if stage == inline.Locked {
		for range 4 {
			p.meddle()
		}
	}
}

func (p *drawnPlace) Next(_ context.Context, work inline.Work, _ time.Duration) (inline.Move, []driver.Intent) {
	if p.random.IntN(2) == 0 {
		p.meddle()
	}
	more := p.waiting[:min(len(p.waiting), work.Room, p.random.IntN(6))]
	p.waiting = p.waiting[len(more):]
	if p.random.IntN(5) == 0 {
		return inline.Turn, more
	}
	return inline.Slice, more
}

// drawAdds is an intent that a guard can test, beside a put.
func drawAdds(random *rand.Rand, l *lab, tables []drawnTable) (intent steps) {
	for range 1 + random.IntN(3) {
		intent = append(intent, l.step(fmt.Sprint(tables[2*random.IntN(2)].name, "/", random.IntN(2)),
			&wire.Op{Kind: wire.Op_ADD, Field: "n", Delta: random.Int64N(2), Min: new(int64(2))}))
	}
	if t := tables[random.IntN(3)]; random.IntN(2) == 0 {
		op := drawOp(random, t, nil)
		for op.Kind != wire.Op_PUT {
			op = drawOp(random, t, nil)
		}
		intent = append(intent, l.step(fmt.Sprint(t.name, "/", 2+random.IntN(60)), op))
	}
	return intent
}

// Followers take drawn intents in drawn slices, on drawn schemas. Another database applies each intent stepwise, after the other program's writes.
func TestFollowersAgreeWithTheStepper(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	seeds.Run(t, 400, 3, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		schema, config, tables := drawSchema(random)
		schema += "CREATE TABLE log (id serial, line text);"
		if seed%2 == 1 { // so that a peek finds room
			schema += "ALTER TABLE parent DROP CONSTRAINT IF EXISTS parent_n_check, DROP CONSTRAINT IF EXISTS parent_n_check1;" +
				"ALTER TABLE other DROP CONSTRAINT IF EXISTS other_n_check, DROP CONSTRAINT IF EXISTS other_n_check1;"
		}
		if seed%4 < 2 {
			schema += trigger("log", "AFTER INSERT OR UPDATE OR DELETE ON other", "INSERT INTO log (line) VALUES (concat(tg_op, to_jsonb(old) - 'hidden', to_jsonb(new) - 'hidden'))")
		}
		t.Log(schema)
		stepped := newLab(t, server.Another(t))
		stepped.unrationed, stepped.stepwise = true, true
		stepped.start(schema, config)
		all, homes := newDatabases(t, server, server), [][]string{{"s", "s", "p"}, {"p", "p", "s"}, {"s", "s", "s"}}[seed%3]
		for i, table := range tables {
			config = strings.Replace(config, table.name+"]\nservice = 's'", table.name+"]\nservice = '"+homes[i]+"'", 1)
		}
		for _, db := range all {
			db.Run(t, schema)
		}
		var guarded atomic.Int64
		r := all.relay(t, 1, guardedPrepares(&guarded), config)
		r.decide("accepted", steps{r.add("s/a", 1), r.add("p/a", 1)})
		followed, joined := 0, 0
		for round := range 60 {
			intents, rows, adds := make([]steps, 2+random.IntN(12)), map[string][]byte{}, random.IntN(2) == 0
			for i := range intents {
				if intents[i] = drawAdds(random, stepped, tables); !adds && random.IntN(4) > 0 {
					intents[i] = drawIntent(random, stepped, tables, rows)
				}
			}
			batch := r.batch(placed(intents, &lineRelay{jointRelay: r})...)
			first, raced := 1+random.IntN(min(3, len(intents))), false
			place := &drawnPlace{random: random, shared: map[inline.Row]bool{}, waiting: batch.Intents[first:]}
			for _, table := range tables {
				for key := range 3 {
					place.shared[inline.Row{Collection: table.name, Key: fmt.Sprint(key)}] = random.IntN(2) == 0
				}
			}
			for i := 0; adds && i < 3; i += 2 { // the rows that those use
				sql := "INSERT INTO " + tables[i].name + " (k, n) VALUES ('0', 5), ('1', 5) ON CONFLICT (k) DO UPDATE SET n = 5"
				all[homes[i]].Run(t, sql)
				stepped.db.Run(t, sql)
			}
			place.meddle = func() {
				i, key, n := random.IntN(3), random.IntN(4)>>random.IntN(2), 4*random.IntN(3)
				sql := fmt.Sprintf([]string{"UPDATE %s SET n = %[3]d WHERE k = '%[2]d'", "DELETE FROM %s WHERE k = '%d' AND %d = 0",
					"INSERT INTO %s (k, n) VALUES ('%d', %d)"}[random.IntN(3)], tables[i].name, key, n)
				if tag, err := all[homes[i]].Exec(t.Context(), "SET LOCAL lock_timeout = 1;"+sql); err == nil && tag.RowsAffected() > 0 {
					stepped.db.Run(t, sql)
					raced = raced || tag.Insert() // a refusal may rest on a row that was absent
				}
			}
			follower := *batch
			follower.Intents, follower.InLine = batch.Intents[:first], place
			verdicts, _ := r.driver.Decide(t.Context(), time.Now().Add(time.Minute), &follower)
			followed, joined = followed+len(verdicts), joined+max(0, len(verdicts)-first)
			r.after += uint64(len(verdicts))
			for i, got := range verdicts {
				if got.Kind == wire.Verdict_BUSY || raced && got.Kind != wire.Verdict_ACCEPTED {
					continue
				}
				want := stepped.finish(stepped.batch(intents[i]))[0]
				want.Number, want.Reason = got.Number, got.Reason
				if !proto.Equal(got, want) && (got.Step <= want.Step || want.Kind != wire.Verdict_REFUSED || got.Kind == wire.Verdict_ACCEPTED) {
					t.Fatalf("round %d, intent %d: got %v, want %v\n%s", round, i+1, got, want, describe(intents[i]))
				}
			}
			for i, table := range tables {
				rows := fmt.Sprintf("SELECT (k, %s)::text FROM %s ORDER BY k", strings.Join(slices.Sorted(maps.Keys(table.members)), ", "), table.name)
				newLab(t, all[homes[i]]).want(rows, stepped.db.Text(t, rows))
			}
		}
		newLab(t, all[homes[2]]).want("SELECT line FROM log ORDER BY id", stepped.db.Text(t, "SELECT line FROM log ORDER BY id"))
		if t.Logf("followers have decided %d intents, of which %d have joined them, and %d sessions have had a guard", followed, joined, guarded.Load()); followed == 0 {
			t.Fail()
		}
	})
}
