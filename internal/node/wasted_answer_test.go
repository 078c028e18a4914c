package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"sluice/api"
	"sluice/client"
	"sluice/client/clienttest"
)

const hotelConfig = `
[services.hotel]
url = "HOTEL"
done = "2xx"
refused = { status = [409] }
dedupe = "key"
key_lifetime = "24h"
remembers_refusals = true

[tools]
book = { service = "hotel", tier = "reversible", undo_leaves_trace = false, resources = ["rooms"], request = { path = "/book/{n}" }, undo = { path = "/cancel/{n}" } }
`

// hotel has three rooms, and numbers its bookings.
type hotel struct {
	*clienttest.Sluice
	t *testing.T

	mu             sync.Mutex
	free, requests int
	numbersNoes    bool // each refusal has a request id
}

func (h *hotel) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var verb string
	var rooms int
	_, _ = fmt.Sscan(strings.ReplaceAll(r.URL.Path, "/", " "), &verb, &rooms)
	h.requests++
	var answer any = h.requests
	switch {
	case verb == "cancel":
		h.free += rooms
	case rooms <= h.free:
		h.free -= rooms
	default:
		if w.WriteHeader(http.StatusConflict); !h.numbersNoes {
			answer = "full"
		}
	}
	_ = json.NewEncoder(w).Encode(answer)
}

// add changes the number of free rooms, and returns it.
func (h *hotel) add(rooms int) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.free += rooms
	return h.free
}

// startHotel submits a workflow that wants five rooms, and otherwise books three and calls ask. Its result is how many it has.
func startHotel(t *testing.T, numbersNoes bool, ask func(ctx context.Context, tx *client.Tx, refusal error, booking int) error) *hotel {
	h := &hotel{t: t, free: 3, numbersNoes: numbersNoes}
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	h.Sluice = clienttest.Start(t, strings.Replace(hotelConfig, "HOTEL", server.URL, 1))
	submitToOrderBook(t, h.Sluice, func(ctx context.Context, tx *client.Tx, _ any) (any, error) {
		_, refusal := client.Call[int](ctx, tx, "book", client.Args{"n": 5})
		if refusal == nil {
			return 5, nil
		}
		booking, err := client.Call[int](ctx, tx, "book", client.Args{"n": 3})
		if err != nil {
			return nil, err
		}
		return 3, ask(ctx, tx, refusal, booking)
	})
	return h
}

// answerAll answers each question after a call of meanwhile, and returns the first state that is no pause.
func (h *hotel) answerAll(meanwhile func(answers int)) (status *api.Submission, answers int) {
	for ; answers < 30; answers++ {
		var err error
		status, err = h.Client.Status(h.t.Context(), "w", maxWait)
		if must(h.t, err); status.State != api.Submission_PAUSED {
			break
		}
		meanwhile(answers)
		must(h.t, h.Client.Answer(h.t.Context(), "w", status.Question, true))
	}
	return status, answers
}

// questions returns a workflow's end that asks several questions. They quote its booking if quotes is set.
func questions(count int, quotes bool) func(context.Context, *client.Tx, error, int) error {
	return func(ctx context.Context, tx *client.Tx, _ error, booking int) error {
		if !quotes {
			booking = 0
		}
		for i := range count {
			if _, err := client.Pause[bool](ctx, tx, []int{i, booking}); err != nil {
				return err
			}
		}
		return nil
	}
}

func TestAPausedWorkflowGetsTheRoomsThatWereAddedBeneathItsBooking(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		questions int
		quotes    bool
		added     map[int]int // the rooms that are added before each answer
		answers   int
		rooms     string
	}{
		"its own booking would hide new rooms":   {1, true, map[int]int{0: 2}, 1, "5"},
		"but not during an attended question":    {1, true, map[int]int{1: 5}, 2, "3"},
		"no answer is wasted, so nothing hides":  {12, false, map[int]int{10: 2}, 11, "5"},
		"no answer is wasted, and none is added": {12, false, nil, 12, "3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, rooms := startHotel(t, false, questions(story.questions, story.quotes)), 3
			status, answers := h.answerAll(func(answers int) {
				h.add(story.added[answers])
				rooms += story.added[answers]
			})
			booked := fmt.Sprint(rooms - h.add(0))
			if status.Outcome.GetResultJson() != story.rooms || booked != story.rooms || answers != story.answers {
				t.Fatalf("after %d answers it has %s rooms, and is %v", answers, booked, status)
			}
		})
	}
}

func TestAWorkflowWhoseQuestionChangesAfterEveryAnswerIsParked(t *testing.T) {
	t.Parallel()
	var runs atomic.Int32
	h := startHotel(t, true, func(ctx context.Context, tx *client.Tx, refusal error, _ int) error {
		_, err := client.Pause[bool](ctx, tx, fmt.Sprint(refusal, runs.Add(1)))
		return err
	})
	status, answers := h.answerAll(func(int) {})
	if status.State != api.Submission_PARKED || answers != 8 || !strings.Contains(status.Reason, "request ids") {
		t.Fatalf("after %d answers it is %v", answers, status)
	}
}

// Each question is its run's first, but no answer is wasted: each time, one more room is added and booked.
func TestAPersonMayMendOneRefusalAfterAnother(t *testing.T) {
	t.Parallel()
	h := startHotel(t, false, func(ctx context.Context, tx *client.Tx, _ error, _ int) error {
		for room := range 12 {
			if _, refusal := client.Call[int](ctx, tx, "book", client.Args{"n": 1, "room": room}); refusal != nil {
				_, err := client.Pause[bool](ctx, tx, room)
				return err
			}
		}
		return nil
	})
	status, answers := h.answerAll(func(int) { h.add(1) })
	if status.State != api.Submission_COMMITTED {
		t.Fatalf("after %d answers it is %v", answers, status)
	}
}

// The question quotes only the booking, which need not change.
func TestAQuestionMayQuoteTheBookingThatTookARefusedCallsPlace(t *testing.T) {
	t.Parallel()
	for _, numbersNoes := range []bool{false, true} {
		status, answers := startHotel(t, numbersNoes, questions(1, true)).answerAll(func(int) {})
		if status.Outcome.GetResultJson() != "3" {
			t.Fatalf("after %d answers it is %v", answers, status)
		}
	}
}
