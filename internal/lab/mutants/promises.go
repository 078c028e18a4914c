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
		one("sale-never-waits-for-held-units", phases, "!a.MetHeld || isPromise(seal)", "true || isPromise(seal)"),
		one("overdue-promise-closes-its-row", phases, "case meets(&in.overdue), ", "case "),
		one("promise-holds-no-minimum", postgres+"promise.go", "r.least(op)-r.floor-added)", "-added)"),
		one("promise-holds-no-units", postgres+"pins.go", "c.made.integer(p.held)", "c.made.integer(0)"),
		one("parents-are-sought-in-one-database", postgres+"promiseparents.go", "!ok || slices.Contains(asked, database)", "!ok || database != p.driver || slices.Contains(asked, database)"),
		one("late-put-needs-no-parent", postgres+"promise.go", "if !r.keepsParent(key, op, steps, rows) {", "if !r.keepsParent(key, op, steps, rows) && false {"),
		one("credit-pins-no-row", postgres+"pins.go", "p.held == 0 && r.lastOpened == pass", "p.held < 0 && r.lastOpened == pass"),
		one("promise-locks-no-read", postgres+"promisereads.go", "readLock + skipLocked", "noLock"),
		one("read-locks-end-first", "internal/gateway/relay/prepare.go", "return driver.LateWrites", "return driver.NothingElse"),
		one("written-row-is-free-first", postgres+"promisereads.go", "return errReadsEndFirst", "return nil"),
		one("databases-commit-together", postgres+"promiseapply.go", "case state.GoesLast:", "case false:"),
		one("sweep-ends-open-promises", promise, "if !open[id] && id <=", "if id <="),
		one("promise-is-only-rehearsed", postgres+"early/early.go", `return "PREPARE TRANSACTION " + literal(`, `return "ROLLBACK -- " + literal(`),
		one("receipts-leave-no-floor", postgres+"early/receipts.go", "AND number > $2::int8", "AND number > $2::int8 AND false"),
		one("late-writes-go-alone", postgres+"promisegone.go", `case e.writesEarlyIn(database) && state.Writes == "":`, "case false:"),
		one("lane-leaves-no-receipt", postgres+"promisegone.go", "if e.writesEarlyIn(database) {", "if false {"),
		one("marker-lists-no-table", postgres+"early/receipts.go", "CASE WHEN $3::bool THEN", "CASE WHEN $3::bool AND false THEN"),
		one("call-rests-on-a-half", postgres+"promiseconfirm.go", "return p.awaitHalves(ctx)", "return nil"),
		one("done-rolls-back-prepared-writes", postgres+"promiseapply.go", `name != "" && e.Pass.Commits`, `name != "" && false`),
		one("release-takes-claimed-read-locks", postgres+"early/release.go", "if claimed {", "if false {"),
		one("code-shares-its-database", "internal/gateway/run/reach.go", "if !known && !c.Tool.UsesOwnRows() {", "if false {"),
		one("report-sees-half-a-promise", postgres+"early/halves.go", "`CASE WHEN NOT ` + HasMarkerSQL + ` THEN", "`CASE WHEN true THEN"),
		one("half-begins-during-a-report", postgres+"promisehalves.go", "if !ok {", "if true || !ok {"),
		one("late-credit-is-spent", phases, "if in.lateFirst > 0 {", "if false {"),
		one("fold-rehearses-no-insert", postgres+"promisefold.go", "in.noteWrites(before, rehearsed)", "_ = rehearsed"),
		one("refused-promise-keeps-its-entries", postgres+"promisefold.go", "p.reservations.close(in.Pass)", "_ = p"),
		one("fold-forgets-its-own-holds", postgres+"promisefold.go", "r.held += p.held", "_ = r"),
	)
}
