package txn

import (
	"fmt"
	"regexp"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func (w *world) signal(id, value string) {
	f, signal := w.flow(id+".0"), &wire.Signal{ValueJson: value, Digest: uint64(w.number(value))}
	f.id.ForSignal = true
	defer func() { f.id.ForSignal = false }()
	command := &wire.Command{Attempt: f.id, Body: &wire.Command_Signal{Signal: signal}}
	var handle func(*wire.Reply)
	handle = func(r *wire.Reply) {
		switch {
		case f.renewLookup(command, r, handle):
		case r.Error != nil:
			w.printf("signal %s %s: %s", id, value, r.Error.Code)
		default:
			w.printf("signal %s %s: %s", id, value, signal.ResultIn(r))
		}
	}
	w.log(1, command, handle)
}

func withoutPosition(text string) string {
	return regexp.MustCompile(`(#|failure@)\d+$`).ReplaceAllString(text, "${1}N")
}

// describeGiven leaves out a handler's id, which has a position.
func describeGiven(a *api.Assignment) string {
	if failure := a.Woke.GetFailure(); failure != nil {
		return fmt.Sprintf("a %s, since %s has failed: %s", a.Name, failure.Workflow, failure.Reason)
	}
	text := a.Workflow
	if a.Woke.GetTimedOut() {
		text += ", timed out"
	}
	if a.Woke.GetSignalJson() != "" {
		text += ", with the signal " + a.Woke.SignalJson
	}
	for _, e := range slices.Concat(a.Woke.GetEffects(), a.Woke.GetChildren()) {
		text += fmt.Sprintf(", %s%q", e.State, slices.DeleteFunc([]string{e.Workflow, withoutPosition(e.ResultJson), e.Reason}, func(s string) bool { return s == "" }))
	}
	return text
}
