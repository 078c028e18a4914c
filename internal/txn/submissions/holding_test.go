package submissions

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"sluice/api"
	"sluice/internal/lab/seeds"
	"sluice/internal/transport/wire"
)

func TestTheIndexesOfRunningSubmissionsAgreeWithTheRows(t *testing.T) {
	seeds.Run(t, 1, 10, func(t *testing.T, seed uint64) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newRestartable(seed%2 == 1)
		where := func(wanted func(*Row) bool) []*Row {
			return slices.DeleteFunc(slices.SortedFunc(s.rows.All(), byBirth), func(row *Row) bool { return !wanted(row) })
		}
		for range 3000 {
			id, lease := fmt.Sprint(random.IntN(120)), 1+random.Uint64N(2)
			switch row := s.Get(id); {
			case random.IntN(500) == 0:
				s.restart()
			case row == nil:
				s.Add(&wire.Submit{Request: &api.SubmitRequest{Workflow: id, Name: "job"}})
			case row.State == waiting:
				s.transition(row, granted, func() {
					row.Grant, row.Lease, row.ExpiresUs = s.log.Next(), lease, s.log.ClockUs+random.Int64N(100e6)
					row.Branches = random.Uint32N(3)
				})
			case random.IntN(4) == 0:
				s.AttemptEnded(row, &wire.Attempt{Workflow: id, Attempt: 1, Grant: row.Grant, DeadlineUs: math.MaxInt64 * random.Int64N(2)}, 0)
			case random.IntN(2) == 0:
				s.Retry(row, "", 0)
			default:
				s.End(id, nil)
			}
			s.EndEntry()
			s.log.ClockUs += random.Int64N(40_000)

			if !slices.Equal(s.Overdue(), where(func(row *Row) bool { return row.State == running && row.ExpiresUs <= s.log.ClockUs })) {
				t.Fatal("the overdue ones differ")
			}
			held := where(func(row *Row) bool { return row.Lease == lease })
			slices.SortFunc(held, func(a, b *Row) int { return int(a.Grant) - int(b.Grant) })
			if h := s.holding(lease); h.len() != len(held) || !slices.Equal(h.byGrant(), held) {
				t.Fatalf("lease %d holds %d, and its index has %d", lease, len(held), h.len())
			}
			page := &api.ListSubmissionsRequest{State: state(random.IntN(3)), After: random.Uint64N(s.log.Position + 1), Limit: 1 + random.Uint32N(10)}
			want := where(func(row *Row) bool { return row.Born > page.After && (page.State == 0 || row.State == page.State) })
			if !slices.EqualFunc(s.List(page), want[:min(len(want), int(page.Limit))], func(a *api.Submission, b *Row) bool { return a.Position == b.Born }) {
				t.Fatalf("the page %v differs", page)
			}
		}
	})
}

func TestAGrantOutlastsTheRevokedIntentOfOneBranch(t *testing.T) {
	s := newRestartable(false)
	row := s.started(&wire.Submit{Request: &api.SubmitRequest{Workflow: "w", Name: "job"}})
	row.Branches, row.ExpiresUs = 2, 60e6
	if s.AttemptEnded(row, &wire.Attempt{Workflow: "w", Attempt: 1, Grant: row.Grant, DeadlineUs: math.MaxInt64}, 0); row.ExpiresUs != 60e6 {
		t.Errorf("it ends at %d µs", row.ExpiresUs)
	}
}
