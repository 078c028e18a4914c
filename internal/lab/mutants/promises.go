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
		one("late-put-needs-no-parent", postgres+"promise.go", "if !r.keepsParent(key, op, steps, rows) {", "if !r.keepsParent(key, op, steps, rows) && false {"),
		one("credit-pins-no-row", postgres+"pins.go", "if p.held == 0 && r.lastOpened == pass", "if p.held < 0 && r.lastOpened == pass"),
		one("promise-locks-no-read", postgres+"promisereads.go", "readLock + skipLocked", "noLock"),
		one("read-locks-end-first", "internal/gateway/relay/prepare.go", "return isLate || isElsewhere && step.Writes()", "return false && (isLate || isElsewhere)"),
		one("sweep-ends-open-promises", promise, "if !open[id] && id <=", "if id <="),
		one("promise-is-only-rehearsed", postgres+"early/early.go", `return "PREPARE TRANSACTION " + literal(`, `return "ROLLBACK -- " + literal(`),
		one("receipts-leave-no-floor", postgres+"early/receipts.go", "AND number > $2::int8", "AND number > $2::int8 AND false"),
		one("late-writes-go-alone", postgres+"promiseapply.go", "case state.Committed, !hasWrites", `case state.Writes == "", !hasWrites`),
		one("code-shares-its-database", "internal/gateway/run/reach.go", "if !known && !c.Tool.UsesOwnRows() {", "if false {"),
		one("report-sees-half-a-promise", postgres+"promiseapply.go", "} else if l.hasMarker {", "} else if false {"),
		one("fold-rehearses-no-insert", postgres+"promisefold.go", "in.noteWrites(before)", ""),
		one("fold-forgets-its-own-holds", postgres+"promisefold.go", "r.held += p.held", "_ = r"),
	)
}
