package gateway

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"sluice/api"
	"sluice/internal/gateway/driver"
)

const hotelTools = `book = { service = "company", tier = "reversible", resources = ["rooms"], request = { path = "/" }, undo = { path = "/" } }`

// hotel numbers its bookings. In its refusal, FREE stands for its free rooms, and ID for the number of the request.
type hotel struct {
	free, requests int
	refusal        string
}

func (h *hotel) serve(c *driver.Call) driver.Answer {
	var rooms struct{ N int }
	_ = json.Unmarshal(c.Arguments, &rooms)
	switch h.requests++; {
	case c.Undo:
		h.free += rooms.N
	case rooms.N <= h.free:
		h.free -= rooms.N
	default:
		words := strings.NewReplacer("FREE", fmt.Sprint(h.free), "ID", fmt.Sprint(h.requests)).Replace(h.refusal)
		return driver.Answer{Kind: driver.Refused, Reason: words}
	}
	return driver.Answer{Kind: driver.Done, Value: fmt.Append(nil, h.requests)}
}

// bookAndAsk plays a workflow that wants ten rooms, takes three, and asks two questions that quote all that it was told.
// It returns the refusal that it commits on, and how many answers that took.
func (r *rig) bookAndAsk(meanwhile func(answers int)) (refusal string, answers int) {
	answered := map[[16]byte]bool{}
	for len(answered) < 12 {
		a := r.take()
		if a.call("book", "", 10) != "REFUSED" {
			r.want("the end with ten rooms", a.commit(), "COMMITTED")
			return "", len(answered)
		}
		refusal = a.attempt.result(a.attempt.calls[0]).Reason
		told, paused := refusal+a.call("book", "", 3), false
		for number := uint32(1); number <= 2 && !paused; number++ {
			sum := sha256.Sum256(fmt.Append(nil, number, told))
			key := [16]byte(sum[:])
			if paused = !answered[key]; !paused {
				continue
			}
			synctest.Wait()
			r.must(r.gateway.Release(r.Context(), &api.Release{Workflow: "a", Grant: a.request.Grant, Kind: api.Release_PAUSE,
				Question: &api.Question{Key: key[:], ValueJson: "1"}, QuestionNumber: number}, a.attempt))
			meanwhile(len(answered))
			answered[key] = true
			_, err := r.gateway.Steer(r.Context(), &api.SteerRequest{Workflow: "a", Action: api.SteerRequest_ANSWER, Key: key[:], AnswerJson: "1"})
			r.must(err)
		}
		if !paused {
			r.want("the end", a.commit(), "COMMITTED")
			break
		}
	}
	return refusal, len(answered)
}

// However a service words its refusals, a workflow commits, and on the number of rooms that are free without its own booking.
func TestABuriedRefusalStandsOnlyWhileItIsTrue(t *testing.T) {
	for refusal, quiet := range map[string]int{"full": 3, "full (request ID)": 3, "only FREE left": 4, `{"left":FREE,"id":"2027-ID"}`: 4} {
		for _, added := range []int{0, -1, 2, 20} {
			for when := range quiet {
				t.Run(fmt.Sprint(refusal, added, when), func(t *testing.T) {
					onRig(t, hotelTools, func(r *rig) {
						r.hotel = &hotel{free: 5, refusal: refusal}
						told, answers := r.bookAndAsk(func(answers int) {
							if answers == when {
								r.hotel.free += added
							}
						})
						if added == 20 {
							r.want("the refusal and the free rooms", []any{told, r.hotel.free}, []any{"", 15})
							return
						}
						want, _, _ := strings.Cut(strings.Replace(refusal, "FREE", fmt.Sprint(5+added), 1), "ID")
						if !strings.HasPrefix(told, want) || r.hotel.free != 2+added || added == 0 && answers != quiet || answers > 7 {
							r.Fatalf("after %d answers it was told %q, and %d rooms are free", answers, told, r.hotel.free)
						}
					})
				})
			}
		}
	}
}

func TestAfterAYesTheGatewayMakesARefusedCallAndThoseOnTopOfItAgain(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.dailyLimit = 10
		r.move("ann", 100)
		a := r.begin("a")
		r.want("the charge", a.call("charge", "ann", 50), "REFUSED")
		a.call("charge", "ann", 5)
		a.call("ship", "ann", 1)
		commit := a.startCommit()
		refused := r.count("charge ann 50")
		r.approve()
		r.want("the end", commit.result(), "COMMITTED")
		r.want("the refused charge was made again", r.count("charge ann 50") > refused, true)
		r.want("the balance", r.balances["ann"], 95)
	})
}

func TestAfterAYesARefusalInOtherWordsGoesBackToTheWorkflow(t *testing.T) {
	for _, free := range []int{4, 20} {
		onRig(t, hotelTools, func(r *rig) {
			r.hotel = &hotel{free: 5, refusal: "only FREE left"}
			a := r.begin("a")
			a.call("book", "", 10)
			a.call("ship", "ann", 5)
			commit := a.startCommit()
			r.hotel.free = free
			r.approve()
			r.want("the end", commit.result(), "REPAIR")
			a.abort()
			r.want("the free rooms", r.hotel.free, free)
		})
	}
}

// The shipment quotes the booking that took the refused call's place, so it keeps its yes only if that booking stands.
func TestAnApprovedEffectMayQuoteTheBookingThatTookARefusedCallsPlace(t *testing.T) {
	for _, refusal := range []string{"full", "full (request ID)", "only FREE left"} {
		for submitted, mostYeses := range map[bool]int{false: 2, true: 4} {
			for _, added := range []int{0, 20} {
				t.Run(fmt.Sprint(refusal, submitted, added), func(t *testing.T) {
					onRig(t, hotelTools, func(r *rig) {
						r.hotel = &hotel{free: 5, refusal: refusal}
						var a *agent
						if !submitted {
							a = r.begin("a")
						}
						end, yeses := "", 0
						for runs := 0; runs < 10 && end != "COMMITTED"; runs++ {
							if submitted {
								a = r.take()
							}
							if a.call("book", "", 10) == "REFUSED" {
								a.call("ship", a.call("book", "", 3), 1)
							}
							commit := a.startCommit()
							if len(r.approvalRequests()) > 0 {
								if yeses++; yeses == 2 {
									r.hotel.free += added
								}
								r.approve()
							}
							end = commit.result()
						}
						r.want("the end and the free rooms", []any{end, r.hotel.free}, []any{"COMMITTED", map[int]int{0: 2, 20: 15}[added]})
						r.want("few yeses were enough", yeses <= mostYeses, true)
					})
				})
			}
		}
	}
}

// The other workflow's rooms commute with the booking, and come after the refused call has been dropped.
func TestARepeatInPlaceHidesNoOtherWorkflowsCommit(t *testing.T) {
	onRig(t, strings.Replace(hotelTools, `["rooms"]`, `["rooms"], commutes_with = ["book"], undo_commutes = true, answer_commutes = true`, 1), func(r *rig) {
		r.hotel = &hotel{free: 8, refusal: "full"}
		for answer := range 2 {
			a := r.take()
			a.call("book", "", 10)
			a.call("book", "", 3)
			synctest.Wait()
			key := fmt.Appendf(nil, "%016d", answer)
			r.must(r.gateway.Release(r.Context(), &api.Release{Workflow: "a", Grant: a.request.Grant, Kind: api.Release_PAUSE,
				Question: &api.Question{Key: key, ValueJson: "1"}, QuestionNumber: 1}, a.attempt))
			_, err := r.gateway.Steer(r.Context(), &api.SteerRequest{Workflow: "a", Action: api.SteerRequest_ANSWER, Key: key, AnswerJson: "1"})
			r.must(err)
		}
		a, b := r.take(), r.begin("b")
		r.want("it repeats in place", a.attempt.repeatsInPlace, true)
		b.call("book", "", -2)
		r.want("the other workflow", b.commit(), "COMMITTED")
		r.want("the ten rooms are refused", a.call("book", "", 10) == "REFUSED", false)
	})
}
