package main

// These break what saves round trips.
func init() {
	mutants = append(mutants, []mutant{
		{name: "cold-read-takes-the-leaders-position", file: "internal/gateway/run/coldread.go", edits: []edit{
			{"t.bases[loaded.Resource] = &base{Base: loaded}", "loaded.Position = reply.Position + reply.Bases[0].Position\nt.bases[loaded.Resource] = &base{Base: loaded}"},
		}},
		{name: "cold-read-ignores-the-leader", file: "internal/gateway/run/coldread.go", edits: []edit{
			{"case !asksService(reply):", "case !asksService(reply) && failure != nil:"},
		}},
		{name: "headroom-passes-the-bound", file: "internal/gateway/run/headroom.go", edits: []edit{
			{"low, high = *unit.Min, n", "low, high = *unit.Min-1, n"},
		}},
		{name: "headroom-is-used-twice", file: "client/shortcut.go", edits: []edit{
			{"case shortcut.Record(earlier.arguments) == record:", "case shortcut.Record(earlier.arguments) == record && earlier.answer.Headroom != nil:"},
		}},
		{name: "shortcut-for-any-arguments", file: "client/shortcut.go", edits: []edit{
			{" || !shortcut.Accepts(c.arguments, isKnownQuotable):", ":"},
		}},
		{name: "error-ahead-of-begin-hides-a-commit", file: "client/run.go", edits: []edit{
			{"if t.ahead && !t.awaitBegun() {", "if false {"},
		}},
		{name: "ahead-of-begin-while-ids-repeat", file: "client/attempt.go", edits: []edit{
			{"t.client.opened.Store(0)", ""},
		}},
		{name: "unlogged-answer-costs-a-repair", file: "internal/gateway/run/remake.go", edits: []edit{
			{"p != nil && p.Result == nil", "p != nil && false"},
		}},
		{name: "local-gateway-delivers", file: "internal/txn/outbox/jobs.go", edits: []edit{
			{"Leaving: gateway&wire.LocalGateway != 0", "Leaving: false"},
		}},
	}...)
}
