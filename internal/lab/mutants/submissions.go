package main

// These break the rules for workflows that are submitted by name.
func init() {
	const submit, detach, table = "internal/txn/submit.go", "internal/txn/detach.go", "internal/txn/submissions/"
	one := func(name, file, from, to string) mutant {
		return mutant{name: name, file: file, edits: []edit{{from, to}}}
	}
	mutants = append(mutants,
		one("grant-is-fenced-before-its-lookup", "internal/txn/attempt.go", "if t == nil && ended == nil {", "if t == nil && ended == nil && command.Attempt.Grant == 0 {"),
		one("submit-needs-no-lookup", submit, "m.log.OutcomeHorizon); expired != nil", "m.log.OutcomeHorizon); expired != nil && false"),
		one("forgotten-id-is-submitted", submit, "r.FirstTriedMs != 0 &&", "r.FirstTriedMs < 0 &&"),
		one("failure-is-not-final", "internal/txn/outcome/outcome.go", " || code == api.Error_FAILED", ""),
		one("failure-overtakes-an-intent", submit, "if m.hasIntent(row.Workflow) {", "if false {"),
		one("other-input-ends-a-submission", "internal/txn/attempt.go", "if m.submittedWithOtherInput(id) {", "if false {"),
		one("resumed-before-its-refund", submit, "row.OwedUndos == 0 &&", ""),
		one("refusal-outlives-a-pause", detach, "\tm.forgetRefusals(t)\n", ""),
		one("late-outage-is-a-loss", table+"states.go", "row.TimedOut = grant", "_ = grant"),
		one("outage-always-aborts", "internal/txn/level3_outage.go", "if outage == nil ||", "if true ||"),
		one("unanswered-never-stand-back", "internal/txn/standback.go", "asksForTurn && m.mustStandBack(t)", "asksForTurn && false"),
		one("balance-outlives-a-pause", detach, "\tm.endWaitForPerson(t)\n", ""),
		one("any-grant-holds", table+"submissions.go", " && row.Grant == grant", ""),
		one("lost-grant-is-not-told-again", table+"grants.go", "if taker.LastGrant <= after {", "if true {"),
		one("submission-starts-early", table+"grants.go", " || row.DueMs > s.nowMs()", ""),
		one("delay-goes-by-the-time-of-day", table+"due.go", "return s.log.ClockUs/1000 + s.log.DueOffsetMs", "return s.log.WallMs"),
		one("restore-goes-by-the-logs-clock", table+"due.go", "min(takenMs, s.log.LastWallMs))", "s.log.WallMs)"),
		one("key-keeps-its-turn", table+"turns.go", "\t\t\ts.sendGroupBack(c.line, c.row)\n", ""),
		one("full-key-is-granted", table+"keys.go", "return k.concurrency > 0 &&", "return k.concurrency < 0 &&"),
		one("late-tick-counts", "internal/txn/schedules/schedules.go", "row.GetRevision() == tick.Revision", "row != nil"),
		one("tick-repeats-after-a-step-back", "internal/txn/schedule.go", "schedules.HasHad(schedule, tick.AtMs)", "schedules.HasHad(schedule, -1)"),
		one("restored-tick-runs", "internal/txn/operator.go", "\tm.schedules.Restored()\n", ""),
		one("exception-costs-no-try", table+"states.go", "row.Raised >= tries {", "false {"),
		one("unfit-worker-is-asked-again", table+"grants.go", "if len(row.HandedBackBy) > 0 && !mayFit(", "if false && !mayFit("),
		one("unfit-sleeps-through-a-deploy", table+"grants.go", "\ts.wakeUnfit(next)\n", ""),
		one("losing-branch-stands", "internal/txn/machine.go", "\tm.abortLosers()\n", ""),
		one("one-branch-ends-the-grant", table+"states.go", "case row.Branches > 1:", "case false:"),
		one("attempts-grow-without-bound", "internal/txn/wait.go", "if m.outgrowsMemory(t, w.Command) {", "if false {"),
		one("suspects-run-together", table+"grants.go", "h.suspects == 0", "true"),
		one("poison-is-never-parked", table+"states.go", "case lost >= parkAfter:", "case false:"),
		one("answer-fits-any-question", table+"steps.go", " || !bytes.Equal(row.Question.Key, answer.Key)", ""),
		one("hung-workflow-keeps-its-grant", "internal/txn/attempt.go", "m.timeOut(row, t, reason.Message)", ""),
		one("grants-never-expire", "internal/txn/machine.go", "m.expireGrants()", ""),
		one("old-worker-is-not-fenced", detach, "\treturn suspended(id)\n}", "\treturn nil\n}"),
		one("approval-needs-its-worker", detach, "\tt.Id.Lease = 0\n\tm.submissions.AwaitApproval", "\tm.submissions.AwaitApproval"),
		one("adopted-attempt-has-no-lease", detach, "id.Grant, m.submissions.Get(id.Workflow).Lease", "id.Grant, 0"),
		one("paused-attempt-keeps-its-claims", detach, "\tm.dropClaims(t)\n", ""),
		one("paused-attempt-does-not-yield", "internal/txn/approval.go", " || detachedWithoutSeal(t)", ""),
		one("restore-reruns-submissions", "internal/txn/operator.go", "m.submissions.ParkDue(", "func(...any) {}("),
		one("commit-submits-nothing", "internal/txn/commit.go", "m.submissions.Add(submit)", "_ = submit"),
		one("unknown-child-is-committed", submit, "if err := cmp.Or(m.checkDigest(submit), m.submissions.CheckChild(submit)); err != nil {\n\t\t\treturn err", "if err := cmp.Or(m.checkDigest(submit)); err != nil {\n\t\t\treturn err"),
	)
}
