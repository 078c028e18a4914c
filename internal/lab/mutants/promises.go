package main

// These break the rules for a database together with a deciding call.
func init() {
	const (
		promise  = "internal/txn/intents/promise.go"
		phases   = "internal/txn/intents/phases.go"
		postgres = "internal/gateway/driver/pgdriver/"
	)
	one := func(name, file, from, to string) mutant {
		return mutant{name: name, file: file, edits: []edit{{from, to}}}
	}
	mutants = append(mutants,
		one("revoked-promise-calls", promise, "case stopped, yes && revoked:", "case stopped:"),
		one("stopped-promise-calls", promise, "case stopped, yes && revoked:", "case yes && revoked:"),
		one("apply-is-revoked", "internal/txn/intents/lane.go", " && intent.Promise.GetStage() == wire.Promise_PROMISING", ""),
		one("recount-passes-a-promise", phases, "!promised && record.Monotone(a.Ops)", "!promised"),
		one("recounts-share-no-phase", phases, "first == 0 && len(in.claims.Of(t)) == 0", "false"),
		one("overdue-promise-closes-its-row", phases, "case meets(&in.overdue), ", "case "),
		one("promise-holds-no-minimum", postgres+"promise.go", "r.least(op)-r.floor-added[op.Field]", "-added[op.Field]"),
		one("promise-pins-no-parent", postgres+"promise.go", "if !hasParent(key, values, steps, rows) {", "if false {"),
		one("fold-rehearses-no-insert", postgres+"promisefold.go", "in.noteWrites(before)", ""),
		one("fold-forgets-its-own-holds", postgres+"promisefold.go", "r.held += p.held", "_ = r"),
	)
}
