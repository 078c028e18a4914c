package gateway

import (
	"context"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/driver"
	"sluice/internal/table"
	"sluice/internal/txn"
	"sluice/internal/wire"
)

// race is a gateway whose queries aside reach the leader only when the test's service lets them, or when they are awaited.
type race struct {
	*slowWorld
	t       *testing.T
	gateway *Gateway

	arrive func() // lets the last query aside reach the leader
	load   func(ctx context.Context) driver.Answer
}

func newRace(t *testing.T) *race {
	r := &race{slowWorld: &slowWorld{machine: txn.Load(table.Memory{})}, t: t}
	config, err := catalog.Parse("sluice.toml", []byte(slowShop))
	r.must(err)
	r.gateway, err = Join(t.Context(), Config{
		ID: 1, Catalog: config, Drivers: map[string]driver.Driver{"shop": racingService{race: r}}, Uplink: r, Clock: r, Identity: &wire.Identity{Secret: []byte("s")},
	})
	r.must(err)
	r.must(r.gateway.FollowWrites(t.Context()))
	return r
}

func (r *race) must(err error) {
	if r.t.Helper(); err != nil {
		r.t.Fatal(err)
	}
}

func (r *race) AskAside(ctx context.Context, q *wire.Query, heard func(*wire.Reply)) func() (*wire.Reply, error) {
	var reply *wire.Reply
	r.arrive = func() {
		if reply == nil {
			reply, _ = r.Ask(ctx, q)
			heard(reply)
		}
	}
	return func() (*wire.Reply, error) {
		r.arrive()
		return reply, nil
	}
}

type racingService struct {
	driver.Driver
	race *race
}

func (s racingService) Load(ctx context.Context, _ time.Time, _ *catalog.Records, _ string) driver.Answer {
	return s.race.load(ctx)
}

// get begins a try, and reads item/1.
func (r *race) get() (*Try, *api.Answer) {
	try, _, err := r.gateway.Begin(r.t.Context(), &api.BeginRequest{Workflow: "reader", Try: 1}, nil)
	r.must(err)
	c, err := try.Accept(&api.CallRequest{Tool: "get", ArgumentsJson: `{"key":"1"}`})
	r.must(err)
	response, err := try.Answer(r.t.Context(), c)
	r.must(err)
	return try, response.Answer
}

func TestAReadOfARecordThatWasWrittenLatelyLeavesItsServiceAlone(t *testing.T) {
	r := newRace(t)
	r.put("item/1")
	r.must(r.gateway.FollowWrites(t.Context()))
	r.load = func(context.Context) driver.Answer {
		t.Error("the service was asked")
		return driver.Answer{Kind: driver.Done}
	}
	if _, answer := r.get(); answer.ValueJson != "1" {
		t.Errorf("got %v", answer)
	}
}

func TestAWrongGuessDropsItsRead(t *testing.T) {
	r := newRace(t)
	r.put("item/1")
	r.load = func(ctx context.Context) driver.Answer {
		if r.arrive(); ctx.Err() == nil {
			t.Fatal("the read goes on, though the leader knows the record")
		}
		return driver.Answer{}
	}
	if _, answer := r.get(); answer.ValueJson != "1" || len(answer.Waits) > 0 {
		t.Errorf("got %v, want the leader's value and no wait for the service", answer)
	}
}

func TestAReadThatMissedADeliveryIsStaleThoughTheLeaderHadForgottenIt(t *testing.T) {
	r := newRace(t)
	deliver := r.put("item/1")
	for range 3 { // the guesses forget the write, which is still owed
		r.apply(&wire.Command{Body: &wire.Command_Pulse{Pulse: &wire.Pulse{}}}, 1700*time.Millisecond)
		r.must(r.gateway.FollowWrites(t.Context()))
	}
	r.apply(&wire.Command{Body: &wire.Command_Pulse{Pulse: &wire.Pulse{}}}, 1700*time.Millisecond)
	r.must(r.gateway.FollowWrites(t.Context()))
	r.load = func(context.Context) driver.Answer {
		r.load = func(context.Context) driver.Answer {
			return driver.Answer{Kind: driver.Done, Value: []byte("1"), Version: 1}
		}
		deliver()
		r.apply(&wire.Command{Body: &wire.Command_Pulse{Pulse: &wire.Pulse{}}}, 4*time.Second)
		return driver.Answer{Kind: driver.Done, Value: []byte("0")}
	}
	try, answer := r.get()
	if answer.ValueJson != "0" {
		t.Fatalf("got %v, so the read did not overtake the delivery", answer)
	}
	verdict, err := try.Commit(t.Context(), &api.CommitRequest{})
	if r.must(err); len(verdict.GetRepair().GetChanges()) != 1 {
		t.Errorf("got %v, want a repair", verdict)
	}
}
