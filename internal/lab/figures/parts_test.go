package figures

import (
	"slices"
	"testing"
	"time"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

func TestTheAddedWaitIsSplitIntoItsParts(t *testing.T) {
	calm, hot := new(Group), new(Group)
	run := &tally{Report: &Report{Shapes: map[string]*Group{"calm": calm, "hot": hot}}, file: new(workload.Workload)}
	add := func(shape string, ended int, runs ...int) {
		w := &history.Workflow{Arrival: history.Arrival{Shape: shape, Scheduled: at(0)}, End: history.End{At: at(ended)}}
		w.Stints = []history.Stint{{Started: at(5)}}
		for _, ms := range runs {
			w.Runs = append(w.Runs, history.Run{At: at(ms)})
		}
		run.addParts(w, millis(w.End.At.Sub(w.Scheduled)-time.Second)) // which its pauses took
	}
	for range 99 {
		add("calm", 1050, 1020)
	}
	add("hot", 1900, 1860, 1025)
	run.finishParts()
	var medians, tail []Millis
	for _, part := range run.Parts {
		medians, tail = append(medians, part.P50), append(tail, part.InTail)
	}
	if !slices.Equal(medians, []Millis{5, 15, 0, 30}) || !slices.Equal(tail, []Millis{5, 20, 835, 40}) || hot.InTail != 1 || calm.InTail != 0 {
		t.Errorf("the medians are %v, and the tail has %v of %d hot and %d calm workflows", medians, tail, hot.InTail, calm.InTail)
	}
}
