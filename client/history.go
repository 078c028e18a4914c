package client

import (
	"strings"
	"time"

	"sluice/api"
)

// The bounds of api.CommitRequest.Steps.
const (
	maxShownSteps, maxShownName   = 256, 200
	maxShownValue, maxShownValues = 16 << 10, 256 << 10
)

// notedStep is a model step of the present run, for the cluster's history. It copies nothing.
type notedStep struct {
	name, input string
	result      []byte
	took        time.Duration
	afterCalls  int
	reused      bool
}

// noteStep also notes a step that ends before Begin has said whether details are wanted.
func (tx *Tx) noteStep(s notedStep) {
	t := tx.attempt
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.details || !closed(t.begun) {
		tx.notedSteps = append(tx.notedSteps, s)
	}
}

func (t *attempt) stepsForHistory() (steps []*api.HistoryStep) {
	if !t.details {
		return nil
	}
	room := maxShownValues
	fit := func(value string) string {
		if len(value) > min(room, maxShownValue) {
			return `"(too large)"`
		}
		room -= len(value)
		return value
	}
	for _, s := range t.tx.notedSteps[:min(len(t.tx.notedSteps), maxShownSteps)] {
		steps = append(steps, &api.HistoryStep{
			Name: strings.ToValidUTF8(s.name[:min(len(s.name), maxShownName)], "?"), InputJson: fit(s.input), ResultJson: fit(string(s.result)),
			TookMs: milliseconds(s.took), Reused: s.reused, AfterCalls: uint32(s.afterCalls),
		})
	}
	return steps
}
