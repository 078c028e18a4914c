package client

import (
	"strings"
	"time"

	"sluice/api"
)

// The bounds of api.CommitRequest.Steps.
const (
	maxShownSteps, maxShownName   = 4096, 200
	maxShownValue, maxShownValues = 16 << 10, 256 << 10
	// maxSearchedValues is for the other values. The history hides their secrets where the run quotes them.
	maxSearchedValues = 1 << 20
	leftOut           = `"(too large)"`
)

// notedStep is a model step of the present run, for the cluster's history. It copies nothing.
type notedStep struct {
	name, input string
	result      []byte
	took        time.Duration
	afterCalls  int
	reused      bool
}

// noteStep also notes a step that ends before Begin has said whether details are wanted. It is called with the attempt's lock held.
func (r *run) noteStep(s notedStep) {
	if r.attempt.details || !closed(r.attempt.begun) {
		r.notedSteps = append(r.notedSteps, s)
	}
}

func (t *attempt) stepsForHistory() (steps []*api.HistoryStep) {
	if !t.details {
		return nil
	}
	room, spare := maxShownValues, maxSearchedValues
	fit := func(value string) string {
		switch {
		case len(value) <= min(room, maxShownValue):
			room -= len(value)
		case len(value) <= spare:
			spare -= len(value)
		default:
			return leftOut
		}
		return value
	}
	for _, s := range t.run.notedSteps[:min(len(t.run.notedSteps), maxShownSteps)] {
		steps = append(steps, &api.HistoryStep{
			Name: strings.ToValidUTF8(s.name[:min(len(s.name), maxShownName)], "?"), InputJson: fit(s.input), ResultJson: fit(string(s.result)),
			TookMs: milliseconds(s.took), Reused: s.reused, AfterCalls: uint32(s.afterCalls),
		})
	}
	if len(t.run.notedSteps) > maxShownSteps {
		steps[maxShownSteps-1].ResultJson = leftOut
	}
	return steps
}
