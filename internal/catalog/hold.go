package catalog

import (
	"slices"
	"time"

	"sluice/api"
)

// parseLifetime reads how long a service keeps a reversible tool's effect. It returns 0 for ever.
func parseLifetime(t *table) time.Duration {
	if t.text("lifetime", "forever") == "forever" {
		return 0
	}
	return t.duration("lifetime", day, time.Second, 3650*day)
}

// LateUndo is the user's word on an undo whose hold may have expired. Sluice cannot tell {@result.id} from {@result.seat}.
type LateUndo string

// A stored configuration may have none of these, which counts as LateUndoPark.
const (
	LateUndoSend LateUndo = "send" // the undo names that one hold, and can never release another
	LateUndoSkip LateUndo = "skip" // it might release another, and the service ends each hold at its lifetime
	LateUndoPark LateUndo = "park" // neither is sure, so an operator decides
)

func parseLateUndo(t *table) LateUndo {
	if !t.has("late_undo") {
		return ""
	}
	return LateUndo(t.choice("late_undo", string(LateUndoPark), string(LateUndoSend), string(LateUndoSkip), string(LateUndoPark)))
}

// checkHoldLifetime refuses a hold that could count as expired as soon as its workflow has committed.
func (t *Tool) checkHoldLifetime(in *table) {
	if lifetime := t.Hold.Lifetime; lifetime > 0 && lifetime <= 2*t.Service.ClockError {
		in.failf("hold", "tools.%s has a lifetime of %s, which must be more than twice the clock_error of service %s",
			t.Hold.Name, lifetime, t.Service.Name)
	}
}

// hasShortHold reports whether an outage can end a purchase's hold, and yet be too short to park any other effect of its service.
// A purchase commits in the first half of its hold's lifetime, and no effect is resent after key_lifetime.
func (t *Tool) hasShortHold() bool {
	return t.Hold != nil && t.Decider() == "" && t.Hold.Lifetime > 0 && t.Hold.Lifetime < 2*t.Service.KeyLifetime
}

func (s *Service) noteHold(lifetime time.Duration) {
	if lifetime > 0 && (s.ShortestHold == 0 || lifetime < s.ShortestHold) {
		s.ShortestHold = lifetime
	}
}

// shareResourcesWithHold gives a hold that names no resources those of its tool, for the workflows that call the hold itself.
// The hold of several tools has no one answer, so it must name its own.
func (t *Tool) shareResourcesWithHold(tools []*Tool) {
	sharesHold := func(other *Tool) bool { return other != t && other.Hold == t.Hold }
	if t.Hold != nil && !t.Hold.declaresResources && !slices.ContainsFunc(tools, sharesHold) {
		t.Hold.resources, t.Hold.inheritsResources = t.resources, true
	}
}

// BindHold returns the call of the hold that goes with a call. Unless the hold's tool says what it
// touches, it touches what the call does. Otherwise A could hold a seat, B be refused that seat,
// A abort, and B commit on a refusal that no serial order gives.
func (c *Call) BindHold() (*Call, *api.Error) {
	if c.Tool.Draws() {
		return c.Tool.Hold.Bind("")
	}
	hold, err := c.Tool.Hold.Bind(string(c.Arguments))
	if err == nil && !hold.Tool.declaresResources {
		hold.Resources = c.Resources
	}
	return hold, err
}

// parksUndoOnceGone reports whether a hold expires, and its undo knows no answer that says so.
func (t *Tool) parksUndoOnceGone() bool {
	return t.Lifetime > 0 && t.Service.Driver == DriverHTTP && !slices.ContainsFunc(t.Undo.Done, Sign.allowsFailure)
}
