package relay

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/line"
	"sluice/internal/transport/wire"
)

// heldLane is a lane whose requests wait until the test answers them. It is also their database.
type heldLane struct {
	driver.Decider
	t      *testing.T
	pool   *Pool
	issued uint64

	mu       sync.Mutex
	requests []*heldRequest
	reported []string
}

type heldRequest struct {
	*driver.Batch
	verdicts chan int
}

func (l *heldLane) Decide(ctx context.Context, _ time.Time, batch *driver.Batch) (verdicts []*wire.Verdict, _ driver.Answer) {
	r := &heldRequest{batch, make(chan int)}
	l.mu.Lock()
	l.requests = append(l.requests, r)
	l.mu.Unlock()
	select {
	case n := <-r.verdicts:
		for _, intent := range batch.Intents[:n] {
			verdicts = append(verdicts, &wire.Verdict{Kind: wire.Verdict_ACCEPTED, Number: intent.Number})
		}
	case <-ctx.Done():
	}
	if verdicts == nil {
		return nil, driver.Answer{Kind: driver.Retry}
	}
	return verdicts, driver.Answer{Kind: driver.Done}
}

type heldLog struct {
	Log
	lane *heldLane
}

// Do says that the lane is another's.
func (heldLog) Do(context.Context, *wire.Command) (*wire.Reply, error) {
	return &wire.Reply{Position: 2}, nil
}

func (log heldLog) Send(command *wire.Command) {
	l := log.lane
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, v := range command.GetVerdicts().Verdicts {
		l.reported = append(l.reported, fmt.Sprint(v.Number))
	}
}

func withHeldLane(t *testing.T, test func(*heldLane)) {
	synctest.Test(t, func(t *testing.T) {
		l := &heldLane{t: t}
		tools := &catalog.Catalog{Services: map[string]*catalog.Service{"db": {Name: "db", Decides: true, HasLane: true}}}
		l.pool = NewPool(New(Config{Catalog: tools, Drivers: map[string]driver.Driver{"db": l}, Log: heldLog{lane: l}}))
		defer l.pool.Close()
		test(l)
	})
}

func (l *heldLane) push(intent *wire.Intent, floors ...*wire.Floor) {
	l.issued++
	intent.Number, intent.Id = l.issued, 100+l.issued
	l.pool.Take([]*wire.Job{{Grant: 1, Intents: &wire.Intents{Service: "db", Issued: l.issued, Intents: []*wire.Intent{intent}, Floors: floors}}})
	synctest.Wait()
}

// next returns the one request that has come since the last, which must have the intents from first to last.
func (l *heldLane) next(first, last uint64) *heldRequest {
	l.t.Helper()
	synctest.Wait()
	if len(l.requests) != 1 {
		l.t.Fatalf("there are %d new requests", len(l.requests))
	}
	r := l.requests[0]
	if l.requests = nil; r.After != first-1 || r.After > 0 && r.AfterID != 100+r.After || len(r.Intents) != int(last-r.After) {
		l.t.Fatalf("got %+v, want the intents %d to %d", r.Batch, first, last)
	}
	return r
}

func (l *heldLane) wantNoRequest() {
	l.t.Helper()
	if synctest.Wait(); len(l.requests) > 0 {
		l.t.Fatalf("got %+v", l.requests[0].Batch)
	}
}

func (l *heldLane) wantReported(want string) {
	l.t.Helper()
	if synctest.Wait(); strings.Join(l.reported, " ") != want {
		l.t.Fatalf("the log has the verdicts %v, want %s", l.reported, want)
	}
}

// commit has a request take all its intents, which use the row x, and send its COMMIT.
func (r *heldRequest) commit() *heldRequest {
	r.InLine.Take(len(r.Intents), 2, func(row line.Row) bool { return row.Key == "x" })
	r.InLine.Reach(line.Committing, len(r.Intents))
	return r
}

func (r *heldRequest) answer(verdicts int) {
	r.verdicts <- verdicts
	synctest.Wait()
}

// twoInFlight returns a request for the intent 1, and its follower.
func (l *heldLane) twoInFlight() (first, second *heldRequest) {
	l.push(&wire.Intent{})
	first = l.next(1, 1).commit()
	l.push(&wire.Intent{})
	return first, l.next(2, 2)
}

func TestAFollowerStartsWithTheCommitAheadOrOnceEnoughIntentsWait(t *testing.T) {
	withHeldLane(t, func(l *heldLane) {
		_, second := l.twoInFlight()
		if place := second.InLine; !place.Follows() || !place.Shares(line.Row{Key: "x"}) || place.Shares(line.Row{Key: "y"}) {
			l.t.Fatal("the follower does not know the batch ahead")
		}
		second.InLine.Take(1, 2, nil)
		l.push(&wire.Intent{})
		l.wantNoRequest()
		l.push(&wire.Intent{})
		l.next(3, 4)
	})
}

func TestAnOpenFollowerTakesOnlyIntentsThatNeedNothingNew(t *testing.T) {
	for name, push := range map[string]func(*heldLane){
		"a pass":                func(l *heldLane) { l.push(&wire.Intent{Pass: &wire.Pass{Kind: wire.Pass_APPLY}}) },
		"another database":      func(l *heldLane) { l.push(&wire.Intent{Databases: []string{"db", "other"}}) },
		"a newer configuration": func(l *heldLane) { l.push(&wire.Intent{ConfigurationVersion: 2}) },
		"a higher floor": func(l *heldLane) {
			l.push(&wire.Intent{}, &wire.Floor{Database: "db", Statements: []*wire.Confirmed{{Key: "k"}}})
		},
	} {
		withHeldLane(t, func(l *heldLane) {
			_, second := l.twoInFlight()
			takes := func() int {
				_, more := second.InLine.Next(l.t.Context(), line.Work{Least: 1, Room: 9}, time.Hour)
				return len(more)
			}
			if l.push(&wire.Intent{}); takes() != 1 || len(second.Intents) != 2 {
				l.t.Fatal("it has not taken an ordinary intent")
			}
			if push(l); takes() != 0 {
				l.t.Errorf("it has taken an intent with %s", name)
			}
		})
	}
}

func TestSlicesDoNotKeepAFollowerBehindAStalledBatch(t *testing.T) {
	for _, aheadMoves := range []bool{false, true} {
		withHeldLane(t, func(l *heldLane) {
			l.push(&wire.Intent{})
			ahead := l.next(1, 1).InLine
			ahead.Take(1, 1, func(line.Row) bool { return false })
			ahead.Reach(line.Begun, 1)
			l.push(&wire.Intent{})
			follower := l.next(2, 2).InLine
			moveAfter := func(pause time.Duration) line.Move {
				time.Sleep(pause)
				l.push(&wire.Intent{})
				move, _ := follower.Next(l.t.Context(), line.Work{Least: 1, Room: 9}, time.Second)
				return move
			}
			if move := moveAfter(600 * time.Millisecond); move != line.Slice {
				l.t.Fatalf("its first move is %d", move)
			}
			want := line.GiveWay
			if aheadMoves {
				ahead.Reach(line.Locked, 1)
				want = line.Slice
			}
			if move := moveAfter(600 * time.Millisecond); move != want {
				l.t.Fatalf("got the move %d, want %d", move, want)
			}
		})
	}
}

func TestAFollowerOpensInAnEmptyLineThatPauses(t *testing.T) {
	withHeldLane(t, func(l *heldLane) {
		for number := range uint64(2) {
			l.push(&wire.Intent{CrowdedRow: "db/x", SealsBehind: 5})
			r := l.next(number+1, number+1)
			time.Sleep(8 * time.Millisecond)
			r.commit().answer(1)
			time.Sleep(time.Millisecond)
		}
		l.push(&wire.Intent{})
		l.wantNoRequest()
		l.push(&wire.Intent{})
		open := l.next(3, 4)
		go l.push(&wire.Intent{CrowdedRow: "db/x", SealsBehind: 5})
		if move, more := open.InLine.Next(l.t.Context(), line.Work{Least: 9, Room: 9}, time.Hour); move != line.Turn || len(more) != 1 {
			l.t.Fatalf("got the move %d, with %d intents", move, len(more))
		}
		if !open.InLine.Follows() || !open.InLine.Shares(line.Row{Key: "x"}) {
			l.t.Fatal("it does not follow the batch that has left")
		}
	})
}

func TestVerdictsAreReportedInOrder(t *testing.T) {
	withHeldLane(t, func(l *heldLane) {
		first, second := l.twoInFlight()
		second.commit().answer(1)
		l.wantReported("")
		first.answer(1)
		l.wantReported("1 2")
	})
}

func TestAfterTroubleALineDrainsAndOneRequestHasAllIntents(t *testing.T) {
	withHeldLane(t, func(l *heldLane) {
		first, second := l.twoInFlight()
		first.answer(0)
		time.Sleep(time.Second)
		l.wantNoRequest()
		if second.InLine.Await(l.t.Context(), line.Committing, time.Hour) != line.Broken {
			l.t.Fatal("the follower has its turn")
		}
		second.answer(1)
		l.wantReported("")
		if l.next(1, 2).InLine.Follows() {
			l.t.Fatal("it follows")
		}
	})
}

func TestABatchGoesAloneOnlyOnceItsFollowerHasEnded(t *testing.T) {
	withHeldLane(t, func(l *heldLane) {
		first, second := l.twoInFlight()
		alone := false
		go func() {
			first.InLine.GoAlone(l.t.Context())
			alone = true
		}()
		if synctest.Wait(); alone {
			l.t.Fatal("it has not waited")
		}
		if second.answer(0); !alone {
			l.t.Fatal("it still waits")
		}
		first.answer(1)
		l.wantReported("1")
		l.next(2, 2)
	})
}

func TestALaneRestsFromFollowersThatKeepFailing(t *testing.T) {
	withHeldLane(t, func(l *heldLane) {
		l.push(&wire.Intent{})
		ahead := l.next(1, 1).commit()
		for range 2 {
			l.push(&wire.Intent{})
			l.next(l.issued, l.issued).answer(0)
			ahead.answer(1)
			ahead = l.next(l.issued, l.issued).commit()
		}
		l.push(&wire.Intent{})
		l.wantNoRequest()
		time.Sleep(time.Second)
		l.push(&wire.Intent{})
		l.next(l.issued-1, l.issued)
	})
}

func TestARelayThatKeepsFailingFindsThatItHasLostTheLane(t *testing.T) {
	withHeldLane(t, func(l *heldLane) {
		l.push(&wire.Intent{})
		for range confirmEvery {
			l.next(1, 1).answer(0)
			time.Sleep(time.Second)
		}
		l.wantNoRequest()
	})
}

func TestAFollowerUsesNoNewServer(t *testing.T) {
	withHeldLane(t, func(l *heldLane) {
		if _, second := l.twoInFlight(); second.Permits(l.t.Context(), "db", "a standby").Kind != driver.Retry {
			l.t.Fatal("it may")
		}
	})
}

func TestNoBatchStartsWhileASuccessorIsNearlyDue(t *testing.T) {
	withHeldLane(t, func(l *heldLane) {
		const batch, repair = 8 * time.Millisecond, 4 * time.Millisecond
		turn := func(first uint64) {
			r := l.next(first, l.issued)
			time.Sleep(batch)
			r.commit().answer(len(r.Intents))
		}
		crowded := func() *wire.Intent { return &wire.Intent{CrowdedRow: "db/x", SealsBehind: 5} }
		l.push(crowded())
		turn(1)
		time.Sleep(repair)
		l.push(crowded())
		turn(2)

		l.push(&wire.Intent{})
		time.Sleep(repair)
		l.wantNoRequest()
		l.push(crowded())
		turn(3)

		l.push(&wire.Intent{})
		time.Sleep(2 * repair)
		l.next(5, 5) // this successor is late
	})
}
