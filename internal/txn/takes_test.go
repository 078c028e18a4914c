package txn

import (
	"encoding/binary"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A worker holds a submission with 4,000 steps, and asks a thousand times in one entry to be told of it again.
func TestAFloodOfTakesIsBoundedInEachEntry(t *testing.T) {
	w := newWorld(t)
	do := func(command *wire.Command) (reply *wire.Reply) {
		w.log(1, command, func(r *wire.Reply) { reply = wire.Copy(r) })
		return reply
	}
	holder := func(owner string) (take func() *wire.Command) {
		lease := do(&wire.Command{Body: &wire.Command_Grant{Grant: &wire.Grant{Worker: "w", Owner: owner}}}).Lease
		take = func() *wire.Command {
			request := &api.Take{Lease: lease, Names: []string{owner + "a"}, Offers: []*api.Offer{{}}, Slots: 1}
			return &wire.Command{Body: &wire.Command_Take{Take: &wire.Take{Owner: owner, Request: request}}}
		}
		record := &api.RecordSteps{Workflow: owner + "w"}
		w.log(1, take(), func(r *wire.Reply) { record.Grant = r.Assignments[0].Grant })
		submit := &wire.Submit{Request: &api.SubmitRequest{Workflow: record.Workflow, Name: owner + "a"}, Digest: 1}
		do(&wire.Command{Attempt: &wire.Attempt{Workflow: record.Workflow, Digest: 1}, Body: &wire.Command_Submit{Submit: submit}})
		for i := range uint64(4000) {
			record.Steps = append(record.Steps, &api.RecordedStep{Key: binary.BigEndian.AppendUint64(make([]byte, 8), i)})
		}
		do(&wire.Command{Body: &wire.Command_RecordSteps{RecordSteps: record}})
		return take
	}
	eve, ann := holder("eve:"), holder("ann:")
	flood, answered, steps := &wire.Batch{Gateway: 1}, 0, map[string]int{}
	for i := range 1001 {
		command := eve()
		if i == 1000 {
			command = ann()
		}
		w.commands++
		command.Id, flood.Commands = w.commands, append(flood.Commands, command)
		w.handlers[command.Id] = func(r *wire.Reply) {
			answered++
			for _, a := range r.Assignments {
				steps[a.Workflow] += len(a.Steps)
			}
		}
	}
	w.apply(&wire.Entry{Batches: []*wire.Batch{flood}})
	if answered != 1001 || steps["eve:w"] == 0 || steps["eve:w"] > 100_000 || steps["ann:w"] != 4000 {
		t.Errorf("%d Takes were answered, with these steps: %v", answered, steps)
	}
	if again := do(eve()); len(again.Assignments) != 1 {
		t.Errorf("in the next entry the worker is told of %d grants", len(again.Assignments))
	}
}
