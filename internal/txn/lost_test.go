package txn

import "sluice/internal/transport/wire"

// stepLoss plays a gateway that audits db, or replays what that has lost. The pretend database keeps its rows throughout.
func (w *world) stepLoss(verb string, a arguments) bool {
	switch verb {
	case "lacks":
		at := &wire.Reach{Database: database, Lane: database, Incarnation: w.db.lane, Number: uint64(w.number(a.named["has"]))}
		lacking := &wire.Lacking{Database: database, Behind: []*wire.Reach{at}}
		for _, id := range a.words {
			lacking.Ids = append(lacking.Ids, uint64(w.number(id)))
		}
		w.log(1, &wire.Command{Body: &wire.Command_Lacking{Lacking: lacking}}, nil)
		for _, e := range w.machine.outbox.ListParked(0, 100) {
			w.printf("%q is parked: %s", e.Workflow, e.Parked.Reason)
		}
	case "replay":
		row := w.machine.losses.Get(database)
		step := &wire.Replay{
			Database: database, Step: wire.Replay_Step(wire.Replay_Step_value[a.words[0]]), Replayer: row.GetReplayer(), Incarnation: row.GetIncarnation(),
		}
		if len(a.words) > 1 {
			step.Number = uint64(w.number(a.words[1]))
		}
		w.log(1, &wire.Command{Body: &wire.Command_Replay{Replay: step}}, func(r *wire.Reply) {
			switch {
			case r.Error != nil:
				w.printf("%s", r.Error.Message)
			case r.Replay == nil:
				w.printf("the replay is over")
			case r.Replay.Number != 0:
				w.printf("the replay's number %d is %q", r.Replay.Number, r.Replay.Intent.GetWorkflow())
			}
		})
	default:
		return false
	}
	return true
}
