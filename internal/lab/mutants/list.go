package main

// mutant is one deliberate break.
type mutant struct {
	name  string
	file  string // from the root of the repository
	edits []edit
	bench bool // the checker must also catch a real binary that has it
}

// edit replaces text that occurs exactly once.
type edit struct{ from, to string }

var mutants = []mutant{
	// A commit is on a majority, and stays.
	{name: "no-fsync", file: "internal/replica/wal/wal.go", edits: []edit{
		{"if err := s.file.SyncData(); err != nil {", "if err := error(nil); err != nil {"},
	}},
	{name: "commit-of-other-input", file: "internal/txn/outcome/outcome.go", edits: []edit{
		{"Outcome: WithInputDigest(row)", "Outcome: row.Outcome"},
	}},
	{name: "commit-in-flight-is-called-an-abort", file: "client/attempt.go", edits: []edit{
		{"\tcase t.stream != l.stream:\n", `case t.stream != l.stream && t.commit != nil && t.commit.stream != nil:
			t.end(&api.Outcome{State: api.Outcome_ABORTED, Error: api.Errorf(api.Error_UNAVAILABLE, "")})
			case t.stream != l.stream:
`},
	}},
	{name: "verdict-of-an-old-relay", file: "internal/txn/intents/lane.go", edits: []edit{
		{" || report.Grant != l.Grant {", " {"},
	}},
	{name: "lane-reopens-before-its-replay", file: "internal/txn/intents/lost.go", edits: []edit{
		{"l.Trouble, l.Barred = trouble, true", "l.Trouble = trouble"},
	}},
	{name: "replay-forgets-its-number", file: "internal/txn/losses/loss.go", edits: []edit{
		{"t.edit(database).Replayer = replayer", "r := t.edit(database); r.Replayer, r.Incarnation, r.Decided, r.DecidedId = replayer, t.log.Next(), 0, 0"},
	}},
	{name: "job-started-twice", file: "internal/gateway/relay/pool.go", edits: []edit{
		{">= job.Grant {", "> job.Grant {"},
	}},
	{name: "reply-leaves-before-its-entry-is-whole", file: "internal/replica/machine.go", edits: []edit{
		{"s.replies.Put(link.Reply, r.encoded(reply))", "s.conn.Put(link.Reply, r.encoded(reply))"},
	}},
	{name: "no-checksum", file: "internal/replica/wal/record.go", edits: []edit{
		{"if checksum(at, body) != order.Uint32(b[8:]) {", "if false {"},
	}},
	{name: "acknowledge-before-a-majority", file: "internal/replica/core/node.go", edits: []edit{
		{"\tnextTask Task\n", "\tnextTask Task\nahead uint64\n"},
		{"n.log.append(m.Entries)", `n.log.append(m.Entries)
			if n.isLeader() && m.Entries[0].GetIndex() == n.ahead+1 {
				n.nextTask.Entries, n.ahead = append(n.nextTask.Entries, m.Entries...), n.ahead+uint64(len(m.Entries))
			}`},
		{"n.nextTask.Entries = append(n.nextTask.Entries, m.Entries...)", `for _, e := range m.Entries {
				if e.GetIndex() > n.ahead {
					n.nextTask.Entries, n.ahead = append(n.nextTask.Entries, e), e.GetIndex()
				}
			}`},
	}},
	{name: "acknowledge-before-the-disk", file: "internal/replica/core/node.go", edits: []edit{
		{"\tif n.writing == nil {\n\t\tn.release()\n\t}", "n.held, n.heldNext = append(n.held, n.heldNext...), nil\nn.release()"},
	}},
	{name: "vote-after-a-rollback", file: "internal/replica/core/recovery.go", edits: []edit{
		{"if n.counts(p) && n.log.last().Before(p.floor) {", "if false {"},
	}},
	{name: "blank-majority-joins", file: "internal/replica/core/recovery.go", edits: []edit{
		{"if n.blank && n.majorityLostData() {", "if false {"},
	}},
	{name: "forked-history-reuses-keys", file: "internal/gateway/relay/key.go", edits: []edit{
		{"if e.Leadership == 0 {", "if true {"},
	}},
	{name: "seal-under-an-old-configuration", file: "internal/txn/validate.go", edits: []edit{
		{"seal.ConfigurationVersion == repair.ConfigurationVersion && ", ""},
	}},
	{name: "effect-sent-on-new-terms", file: "internal/gateway/relay/terms.go", edits: []edit{
		{"if effect.ConfigurationVersion >= tools.Version {", "if true {"},
	}},
	{name: "raised-lifetime-revives-a-key", file: "internal/catalog/terms.go", edits: []edit{
		{"version < earlier.RaisedIn {", "false {"},
	}},
	{name: "forced-change-keeps-old-values", file: "internal/txn/configuration.go", edits: []edit{
		{"m.resources.Forget(names)", ""},
	}},
	{name: "receipt-outlives-its-collection", file: "internal/gateway/run/receipt.go", edits: []edit{
		{"t.basesSince = min(t.basesSince, r.ConfigurationVersion)", ""},
	}},
	{name: "restore-believes-an-old-refusal", file: "internal/txn/outbox/doubt.go", edits: []edit{
		{"e.Parked = doubted(e.Parked)", ""},
	}},
	{name: "restore-sends-what-it-inherited", file: "internal/txn/outbox/doubt.go", edits: []edit{
		{"e.Links.Inherited || e.Parked == nil", "false"},
		{"o.parkInherited(e)", ""},
	}},
	{name: "rewound-log-is-known-by-position-alone", file: "internal/transport/wire/mark.go", edits: []edit{
		{"later.Leadership == m.Leadership && ", ""},
	}},
	{name: "losing-branch-stays-open", file: "internal/txn/commit.go", edits: []edit{
		{"m.end(branch, outcome)", "if branch == t { m.end(branch, outcome) }"},
	}},

	// Each effect appears exactly once.
	{name: "new-key-on-resend", file: "internal/gateway/relay/send.go", bench: true, edits: []edit{
		{"copyInFlight = true", `copyInFlight, d.call.Key = true, d.call.Key+"1"`},
	}},
	{name: "resend-without-a-lookup", file: "internal/gateway/relay/send.go", edits: []edit{
		{"for {\n\t\tif d.sends > harmlessSends {", "for inherited := d.sends; ; {\nif d.sends > 0 && d.sends == inherited {"},
	}},
	{name: "outage-blamed-on-its-effects", file: "internal/gateway/relay/failing.go", edits: []edit{
		{"(singledOut || e.health.answeredSince(e.kind, now.Add(-quarter)))", "(singledOut || true)"},
	}},
	{name: "copy-in-flight-forgotten-when-postponed", file: "internal/gateway/relay/failing.go", edits: []edit{
		{"NoEffect: !e.uncertain", "NoEffect: true"},
	}},
	{name: "refusal-from-a-proxy-believed", file: "internal/gateway/relay/send.go", edits: []edit{
		{"|| !refusal.StatusOnly", "|| true"},
	}},
	{name: "second-charge-after-a-give-up", file: "internal/txn/givenup.go", edits: []edit{
		{"if !slices.Contains(row.GetServices(), service) {", "if true {"},
	}},
	{name: "dropped-follower-is-sent", file: "internal/txn/outbox/jobs.go", edits: []edit{
		{"if isDropped(e) {", "if false {"},
	}},
	{name: "refund-is-dropped-as-a-follower", file: "internal/txn/delivery.go", edits: []edit{
		{"DROP_FOLLOWERS && e.Links.Attempt != 0:", "DROP_FOLLOWERS && false:"},
	}},
	{name: "intent-is-withdrawn-on-a-429", file: "internal/txn/outbox/intents.go", edits: []edit{
		{" && e.FirstWallMs == 0", ""},
	}},
	{name: "long-backlog-hides-a-moved-tool", file: "internal/txn/configuration.go", edits: []edit{
		{"> 0 || toAnyService", "> 0 || toAnyService && owedByAll <= maxScanned"},
	}},
	{name: "purchase-behind-a-mail", file: "internal/gateway/run/commit.go", edits: []edit{
		{"t.putPurchasesFirst(seal.Held)", ""},
	}},
	{name: "purchase-commits-into-a-backlog", file: "internal/txn/purchase.go", edits: []edit{
		{"backlogMs >= spareMs ||", "false && backlogMs >= spareMs ||"},
	}},
	{name: "purchase-follows-another-run", file: "internal/txn/gate.go", edits: []edit{
		{"return m.awaitPredecessors(t, seal)", "return nil"},
	}},
	{name: "rescue-before-the-hold-has-run-out", file: "internal/txn/outbox/hold/hold.go", edits: []edit{
		{"return s.sleep(Lapsed, s.OverByUs)", "return s.sleep(Lapsed, e.NowUs)"},
	}},
	{name: "unused-rescue-stops-nobody", file: "internal/txn/outbox/purchase.go", edits: []edit{
		{"o.tell(e, hold.ExpiredUnanswered, nil, nil)", "o.tell(e, hold.Expired, nil, nil)"},
	}},
	{name: "rescue-beside-a-lost-historys-hold", file: "internal/txn/outbox/hold/hold.go", edits: []edit{
		{"e.Fact == Restored || asking", "asking"},
	}},
	{name: "commit-on-an-aged-hold", file: "internal/txn/attempts/holds.go", edits: []edit{
		{"p.GetFreshForMs() != 0 &&", "false &&"},
	}},
	{name: "held-call-overtakes-a-renewal", file: "internal/txn/gate.go", edits: []edit{
		{", waitFor(m.purchaseOn(resource)))", ")"},
	}},
	{name: "no-fencing-of-relays", file: "internal/txn/outbox/jobs.go", edits: []edit{
		{"job == nil || job.Grant != a.Grant {", "job == nil {"},
	}},
	{name: "batch-believed-after-a-mismatch", file: "internal/gateway/relay/batch.go", edits: []edit{
		{"if answer.Kind == driver.Done {", "if answer.Kind == driver.Done || answer.Kind == driver.Mismatch {"},
	}},
	{name: "compensate-without-resolving", file: "internal/txn/undo.go", edits: []edit{
		{"m.dispatch.Add(e, c.Effect)", "m.dispatch.Add(e, 0)"},
	}},
	{name: "undo-passes-a-first-send", file: "internal/txn/undo.go", edits: []edit{
		{"m.handToOutbox(c)", "if c.First.Grant != 0 { m.attempts.EndFirstSend(c) }"},
	}},
	{name: "dead-gateway-keeps-its-first-sends", file: "internal/txn/machine.go", edits: []edit{
		{"m.handOverCallsOf(m.outbox.Expiring(m.log.ClockUs))", ""},
	}},
	{name: "handed-over-call-forgets-its-first-send", file: "internal/txn/firstsend.go", edits: []edit{
		{"e.Links = &wire.Links{", "e.Grants, e.FirstWallMs = 0, 0\ne.Links = &wire.Links{"},
	}},
	{name: "late-answer-misses-the-account", file: "internal/txn/delivery.go", edits: []edit{
		{"if e.Links.Account {\n\t\tm.accounts.Answered(", "if e.Links.Account && m.attempts.BornAt(e.Links.Attempt) != nil {\n\t\tm.accounts.Answered("},
	}},
	{name: "jobs-in-the-order-of-an-index", file: "internal/txn/outbox/jobs.go", edits: []edit{
		{"return cmp.Compare(a.Effect, b.Effect) })", "return 0 * cmp.Compare(a.Effect, b.Effect) })"},
	}},
	{name: "late-call-keeps-its-first-send", file: "internal/txn/firstsend.go", edits: []edit{
		{"range m.attempts.Branches(command.Attempt.Workflow)", "range m.attempts.Branches(command.Attempt.Workflow)[:0]"},
	}},
	{name: "wait-borrows-its-command", file: "internal/txn/wait.go", edits: []edit{
		{"kept, size := m.attempts.Copy(t, w)", "kept, size := &wire.Wait{Gateway: w.Gateway, Command: w.Command, SinceUs: w.SinceUs}, w.Command.SizeVT()"},
	}},
	{name: "no-compensation", file: "internal/txn/undo.go", bench: true, edits: []edit{
		{"if mayStand(c) {", "if m.handToOutbox(c); !t.Decided && (c.Result == nil || c.Result.Kind == wire.Result_DONE) {"},
	}},
	{name: "compensate-oldest-first", file: "internal/txn/undo.go", edits: []edit{
		{"slices.Backward(slices.Clone(t.PendingCalls))", "slices.Clone(t.PendingCalls)"},
	}},
	{name: "ordering-keys-ignored", file: "internal/txn/release.go", bench: true, edits: []edit{
		{`if held.OrderingKey != "" {`, "if false {"},
	}},
	{name: "stale-intent-is-refused", file: "internal/txn/intent.go", edits: []edit{
		{"case v.Kind == wire.Verdict_REFUSED:", "case v.Kind == wire.Verdict_REFUSED || v.Kind == wire.Verdict_STALE:"},
	}},
	{name: "own-effects-unordered", file: "internal/txn/release.go", edits: []edit{
		{"chain = e.Id", "chain = 0"},
	}},

	// A service that can refuse a write decides the commit.
	{name: "commit-without-a-verdict", file: "internal/txn/intent.go", edits: []edit{
		{"holds := v.Kind == wire.Verdict_ACCEPTED", "holds := v.Kind == wire.Verdict_ACCEPTED || v.Kind == wire.Verdict_REFUSED"},
	}},
	{name: "lease-ends-an-intent", file: "internal/txn/intent.go", edits: []edit{
		{"holds := v.Kind == wire.Verdict_ACCEPTED", "holds := v.Kind == wire.Verdict_ACCEPTED && intent.Revoked == nil"},
	}},
	{name: "busy-forgets-the-abort", file: "internal/txn/intent.go", edits: []edit{
		{"case intent.Revoked != nil:", "case intent.Revoked != nil && v.Kind != wire.Verdict_BUSY:"},
	}},
	{name: "later-incarnation-passes-an-intent", file: "internal/txn/intent.go", edits: []edit{
		{"abort == nil && command.Attempt.Incarnation <= t.Incarnation &&", "abort == nil &&"},
	}},
	{name: "intent-pins-nothing", file: "internal/txn/intents/intents.go", edits: []edit{
		{"\tin.pin(intent, seal)\n", ""},
	}},
	{name: "new-watch-misses-an-intent", file: "internal/txn/resources/tree.go", edits: []edit{
		{"\tt.owner.Watching()\n", ""},
	}},
	{name: "old-hint-is-believed", file: "internal/txn/resources/hints.go", edits: []edit{
		{"!hint.known || hint.version <= a.Base.Position", "!hint.known"},
	}},
	{name: "no-lock-on-the-id", file: "internal/txn/intents/locks.go", edits: []edit{
		{"if branch.HasIntent {", "if branch == nil {"},
	}},
	{name: "reader-passes-an-intent", file: "internal/txn/intents/locks.go", edits: []edit{
		{"add(frontier.Read, frontier.Read, resource)", "add(frontier.LogCall, frontier.Read, resource)"},
	}},
	{name: "writer-passes-an-intent", file: "internal/txn/intents/locks.go", edits: []edit{
		{"add(frontier.Read, frontier.Read, resource)", "add(frontier.Read, frontier.LogCall, resource)"},
	}},
	{name: "no-claim-while-waiting-for-an-intent", file: "internal/txn/intents/locks.go", edits: []edit{
		{"in.claims.Claim(t, resource, claim)", ""},
	}},
	{name: "later-balance-passes-an-intent", file: "internal/txn/intents/locks.go", edits: []edit{
		{"!bytes.Equal(read.Base.Value, a.Base.Value)", "!bytes.Equal(nil, nil)"},
	}},
	{name: "escrow-counts-pending-credits", file: "internal/txn/intents/escrow.go", edits: []edit{
		{"if op.Delta < 0 {", "if true {"},
	}},
	{name: "margin-counts-pending-credits", file: "internal/txn/record/margin.go", edits: []edit{
		{"holds(f, lowest, f.down)", "holds(f, lowest, f.down+f.up)"},
	}},
	{name: "no-lock-on-the-ordering-key", file: "internal/txn/intents/locks.go", edits: []edit{
		{"key = frontier.Write", "key = frontier.Add"},
	}},
	{name: "lane-overtakes-an-ordered-effect", file: "internal/txn/intents/order.go", edits: []edit{
		{"holder != nil || first && owed(held.OrderingKey)", "holder != nil"},
	}},
	{name: "verdicts-in-any-order", file: "internal/txn/intents/lane.go", edits: []edit{
		{"v.Number != l.Decided+1 ||", "v.Number <= l.Decided ||"},
	}},
	{name: "late-verdicts-count", file: "internal/txn/intents/lane.go", edits: []edit{
		{"v.Number != l.Decided+1 ||", "v.Number > l.Decided+1 ||"},
	}},
	{name: "mail-does-not-wait-for-writes", file: "internal/txn/release.go", edits: []edit{
		{"m.dispatch.Add(e, chain, append(after, refusable...)...)", "m.dispatch.Add(e, chain, after...)"},
	}},
	{name: "mail-follows-a-write-given-up-during-an-intent", file: "internal/txn/release.go", edits: []edit{
		{"e.Links.Orphaned = m.restsOnLostWrite(seal)", ""},
	}},
	{name: "giving-up-a-write-releases-mail", file: "internal/txn/outbox/followers.go", edits: []edit{
		{"follower.Links.Orphaned = true", ""},
	}},

	// Serializable.
	{name: "no-validation", file: "internal/txn/validate.go", bench: true, edits: []edit{
		{"valid = valid && resources.StillValid(a, current)", "valid = valid && (resources.StillValid(a, current) || current.State == wire.Base_KNOWN)"},
	}},
	{name: "no-validation-of-opaque-reads", file: "internal/txn/validate.go", edits: []edit{
		{"opaqueRead.Since) {", "opaqueRead.Since) && false {"},
	}},
	{name: "no-review", file: "internal/gateway/run/commit.go", bench: true, edits: []edit{
		{"if answer == nil || tag(answer.Tag) != told[i] {", "if answer == nil {"},
	}},
	{name: "slow-read-believed", file: "internal/txn/resources/records.go", edits: []edit{
		{"case t.Current(had):", "case had.GetPosition() != 0:"},
	}},
	{name: "delivery-is-no-change", file: "internal/txn/resources/owed.go", edits: []edit{
		{"if len(e.Writes) > 0 || e.Undo {", "if e.Undo {"},
	}},
	{name: "row-forgets-its-cached-change", file: "internal/txn/resources/table.go", edits: []edit{
		{"= was.changed, was.changedBelow,", "= 0, was.changedBelow,"},
	}},
	{name: "refusal-from-a-stale-value", file: "internal/gateway/run/answer.go", edits: []edit{
		{"case isRefused && !b.confirmed:", "case false:"},
	}},
	{name: "later-answers-ignored", file: "internal/txn/accounts/reconcile.go", edits: []edit{
		{"if r.Known && balanceOf(r) == committed {", "if r.Known {"},
	}},
	{name: "lower-version-believed", file: "internal/txn/accounts/reconcile.go", edits: []edit{
		{"return version < k.Version &&", "return false &&"},
	}},
	{name: "refusal-outlasts-a-yes", file: "internal/txn/approvals/approvals.go", edits: []edit{
		{"if effect <= max(row.GetApprovedAt(), t.ResumedAt) &&", "if false &&"},
	}},
	{name: "opaque-read-outlasts-a-yes", file: "internal/txn/approvals/approvals.go", edits: []edit{
		{"if seal.RereadAfter != nil", "if false && seal.RereadAfter != nil"},
	}},
	{name: "repairs-pay-fees-without-end", file: "internal/txn/accounts/fee.go", edits: []edit{
		{"if use.UnexplainedFalls <", "if true || use.UnexplainedFalls <"},
	}},
	{name: "balance-used-before-it-is-reconciled", file: "internal/txn/accounts/balance.go", edits: []edit{
		{"return at != 0 && ac.tracker(r).GetReconciledAt() >= at", "return at != 0 && r.Known"},
	}},
	{name: "decline-not-validated", file: "internal/txn/decline.go", edits: []edit{
		{"if !sawOnlyItsSnapshot(t, seal) && !m.heldAtLastBalance(t, seal) {", "if false {"},
	}},
	{name: "shared-refusal-believed", file: "internal/txn/accounts/refusal.go", edits: []edit{
		{"if o.Holder == nil && r.Owed == 0 {", "if true {"},
	}},
	{name: "opposite-entries-share-a-ceiling", file: "internal/txn/accounts/ceiling.go", edits: []edit{
		{"if o.Holder == nil && oppositeUndos == 0 {", "if true {"},
	}},
	{name: "spent-credit-is-parked", file: "internal/txn/accounts/undo.go", edits: []edit{
		{"if !forWantOfFunds || spentOutside || !mayChange {", "if true || !forWantOfFunds || spentOutside || !mayChange {"},
	}},
	{name: "unanswered-credit-covers-a-debit", file: "internal/txn/accounts/reconcile.go", edits: []edit{
		{" - k.GetUnansweredCredits()\n", "\n"},
		{"run.Committed-k.UnansweredCredits", "run.Committed"},
	}},

	// Nothing is released early.
	{name: "gate-skipped", file: "internal/txn/commit.go", bench: true, edits: []edit{
		{"if o := m.claims.Gate(t, seal); o != nil {", "if o := m.claims.Gate(t, seal); false {"},
	}},

	// A full queue does not feed itself.
	{name: "called-workflow-is-turned-away-again", file: "internal/txn/overflow.go", edits: []edit{
		{"others >= limit && !m.overflow.WasUndone(t.Id.Workflow)", "others >= limit"},
	}},
	{name: "closed-lane-lets-a-charge-through", file: "internal/gateway/run/closedlane.go", edits: []edit{
		{"if used && firstReversible ||", "if used && firstReversible && false ||"},
	}},

	// Scarcity makes only those wait whose answers depend on each other, and starves nobody.
	{name: "sell-out-repairs-one-at-a-time", file: "internal/txn/validate.go", edits: []edit{
		{"if record.Exact(a.Ops) {", "if record.Exact(a.Ops) || !resources.StillValid(a, m.resources.Latest(a)) && !a.Account {"},
	}},
	{name: "no-escrow", file: "internal/txn/escrow.go", edits: []edit{
		{"cmp.Or(m.displacedOn(t, a), ", "cmp.Or("},
	}},
	{name: "sum-lacks-a-new-escrow", file: "internal/txn/claims/claims.go", edits: []edit{
		{"margin.Count(answers, +1)", "margin.Count(nil, +1)"},
	}},
	{name: "deferred-lock-is-never-found", file: "internal/txn/frontier/handles.go", edits: []edit{
		{"\t\tt.indexDeferred(class)\n", ""},
	}},
	{name: "top-ups-pass-waiting-debits", file: "internal/txn/escrow.go", edits: []edit{
		{", m.accounts.Prolonged(t, a))", ")"},
	}},

	// Nothing commits without its yes.
	{name: "yes-covers-other-effects", file: "internal/txn/approvals/approvals.go", edits: []edit{
		{"yes != nil && yes.Digest == seal.Ask.Digest", "yes != nil"},
	}},
	{name: "request-expires-early", file: "internal/txn/approvals/approvals.go", edits: []edit{
		{"ask.WaitUs - row.UnansweredUs", "ask.WaitUs/2 - row.UnansweredUs"},
	}},
	{name: "approval-keeps-its-pending-calls", file: "internal/txn/approval.go", edits: []edit{
		{"m.undoAll(t)", ""},
	}},
	{name: "declared-trace-is-ignored", file: "internal/txn/undo.go", edits: []edit{
		{"m.noteTrace(t, c)", ""},
	}},

	// PostgreSQL applies each workflow once, whole, and apart from the others.
	{name: "pg-read-not-checked-after-writes", file: "internal/gateway/driver/pgdriver/stepwise.go", edits: []edit{
		{"if err == nil && s.readsTwice {", "if false {"},
	}},
	{name: "pg-second-read-after-other-intents", file: "internal/gateway/driver/pgdriver/transaction.go", edits: []edit{
		{"maxUnfolded || a.readsTwice && len(attempts) > 0", "maxUnfolded"},
		{"hasAccepted() bool {\n\treturn ", "hasAccepted() bool {\nreturn false && "}, // the second read checks again
	}},
	{name: "pg-settings-carry-over", file: "internal/gateway/driver/pgdriver/transaction.go", edits: []edit{
		{`append([]query{{sql: "RELEASE intent"}}, t.reset(true)...)`, `[]query{{sql: "RELEASE intent"}}`},
	}},
	{name: "pg-script-does-not-reset", file: "internal/gateway/driver/pgdriver/script.go", edits: []edit{
		{"if !a.isPlain() && !s.t.traits.keepsSession {", "if false {"},
	}},
	{name: "pg-script-write-not-pinned", file: "internal/gateway/driver/pgdriver/script.go", edits: []edit{
		{"pin = &r.last.actual", "pin = nil"},
	}},
	{name: "pg-script-read-not-proven", file: "internal/gateway/driver/pgdriver/perform.go", edits: []edit{
		{"!p.byWrite && !same {", "!p.byWrite && !same && false {"},
	}},
	{name: "pg-script-not-replayed", file: "internal/gateway/driver/pgdriver/perform.go", edits: []edit{
		{"if !slices.ContainsFunc(e.requests, request.isUnexpected) {", "if e != nil {"},
	}},
	{name: "pg-fold-logs-an-idle-put", file: "internal/gateway/driver/pgdriver/forecast.go", edits: []edit{
		{"&& !mayBeIdle", "&& (!mayBeIdle || true)"},
	}},
	{name: "pg-fold-logs-a-failed-intent", file: "internal/gateway/driver/pgdriver/fold.go", edits: []edit{
		{"f.logged = logged", "_ = logged"},
	}},
	{name: "pg-slow-kind-not-rationed", file: "internal/gateway/driver/pgdriver/transaction.go", edits: []edit{
		{"(slow && !due ||", "(slow && !due && false ||"},
	}},
	{name: "pg-pool-not-reset", file: "internal/gateway/driver/pgdriver/pgdriver.go", edits: []edit{
		{"defer d.resetAndRelease(ctx, conn)", "defer conn.Release()"},
	}},
	{name: "pg-time-limit-per-statement", file: "internal/gateway/driver/pgdriver/stepwise.go", edits: []edit{
		{"s.spent += time.Since(began)", "_ = began"},
	}},
	{name: "pg-long-attempts-unlimited", file: "internal/gateway/driver/pgdriver/budget.go", edits: []edit{
		{"Add(restFactor *", "Add(0 *"},
	}},
	{name: "pg-one-tool-takes-the-pool", file: "internal/gateway/driver/pgdriver/shares.go", edits: []edit{
		{"max(1, connections/2)", "connections"},
	}},
	{name: "pg-lost-sessions-are-final", file: "internal/gateway/driver/pgdriver/suspects.go", edits: []edit{
		{"Retryable: true", "Retryable: false"},
	}},
	{name: "pg-rows-not-locked", file: "internal/gateway/driver/pgdriver/row.go", edits: []edit{
		{"case !u.MayLockRows:", "case true:"},
	}},
	{name: "pg-old-grant-decides", file: "internal/gateway/driver/pgdriver/lane.go", edits: []edit{
		{"case batch.Grant < p.grant:", "case false:"},
	}},
	{name: "pg-lost-commits-unnoticed", file: "internal/gateway/driver/pgdriver/lane.go", edits: []edit{
		{"case p.decided < batch.After:", "case p.decided < batch.After:\nbreak\ncase false:"},
	}},

	// Delayed or refused, never wrong.
	{name: "bounds-keep-no-room", file: "internal/transport/wire/waitinglist.go", edits: []edit{
		{"count+min(ahead, limit/2) < limit", "count+min(ahead, 0) < limit"},
	}},
	{name: "remakes-after-a-changed-answer", file: "internal/gateway/run/remake.go", edits: []edit{
		{"remake := unchanged &&", "remake :="},
	}},
	{name: "leases-never-expire", file: "internal/txn/leases/leases.go", edits: []edit{
		{"if lease.ExpiresUs <= l.log.ClockUs {", "if false {"},
	}},
	{name: "absence-ignored", file: "internal/txn/claims/idle.go", edits: []edit{
		{"if t.Absent && t.Seal() == nil {", "if false {"},
	}},
	{name: "waiting-is-silence", file: "internal/gateway/apiserver/liveness.go", edits: []edit{
		{"if p.requests == 0 && !p.absent &&", "if !p.absent &&"},
	}},
	{name: "pickup-goes-unheard", file: "internal/gateway/apiserver/liveness.go", edits: []edit{
		{"p.heard(true)", "p.heard(false)"},
	}},
	{name: "no-fencing-of-leases", file: "internal/txn/attempt.go", edits: []edit{
		{"case !m.leases.Admits(t.Id):", "case false:"},
	}},
	{name: "no-fencing-of-incarnations", file: "internal/txn/attempt.go", edits: []edit{
		{"return incarnation == t.Incarnation", "return true"},
	}},

	// Homes change nothing that a workflow or a service sees.
	{name: "lookup-not-checked", file: "internal/txn/dispatch/outcomes.go", edits: []edit{
		{`homes == 0 || lookup.Covers(`, `true || lookup.Covers(`},
	}},
	{name: "lookup-from-an-older-map", file: "internal/transport/wire/placement.go", edits: []edit{
		{`l.GetHomes() == required.GetHomes() && `, ``},
	}},
	{name: "forgetting-leaves-the-outcome-horizon", file: "internal/txn/machine.go", edits: []edit{
		{"max(m.log.OutcomeHorizon, m.dispatch.PassTime())", "min(m.log.OutcomeHorizon, m.dispatch.PassTime())"},
	}},
	{name: "only-the-new-home-is-asked", file: "internal/txn/dispatch/homes.go", edits: []edit{
		{`p.Earlier = append(p.Earlier, m.Homes)`, `_ = m`},
	}},
	{name: "built-in-home-is-not-asked", file: "internal/txn/dispatch/outcomes.go", edits: []edit{
		{`return d.row.Maps[0].Homes == 0`, `return d.inForce().Homes == 0`},
	}},
	{name: "chunk-applied-twice", file: "internal/txn/feed/feed.go", edits: []edit{
		{`chunk.Number != received.Number+1`, `chunk.Number > received.Number+1`},
	}},
	{name: "feed-cut-before-it-is-applied", file: "internal/txn/feed/feed.go", edits: []edit{
		{`c.drop(pulled.Received.GetNumber())`, `c.drop(c.row.Sent.Number)`},
	}},
	{name: "feed-is-left-out-of-a-checkpoint", file: "internal/txn/feed/feed.go", edits: []edit{
		{"c.rows.Edit(c.peer)\n\tfor rest", "for rest"},
	}},
	{name: "emptied-home-is-believed", file: "internal/txn/feed/feed.go", edits: []edit{
		{`c.row.Trouble = c.contradiction(pulled)`, `_ = c.contradiction`},
	}},
	{name: "restored-home-sends-at-once", file: "internal/txn/home/restore.go", edits: []edit{
		{`m.state.Recovering != 0 || `, ``},
	}},
	{name: "home-sends-a-survivors-tail", file: "internal/txn/home/home.go", edits: []edit{
		{`m.hearOfRestore(pulled.RestoredAt)`, ``},
	}},
	{name: "restore-leaves-a-homes-refusal", file: "internal/txn/home/restore.go", edits: []edit{
		{`owner{m}.Parked(e)`, ``},
	}},
	{name: "backup-pauses-nothing", file: "internal/txn/dispatch/dispatch.go", edits: []edit{
		{`if d.paused() {`, `if false {`},
	}},
	{name: "gap-in-a-backups-pause", file: "internal/txn/dispatch/restore.go", edits: []edit{
		{`(own || p.Continues) && `, `own && `},
	}},
	{name: "any-group-answers-for-a-home", file: "internal/gateway/router/lookup.go", edits: []edit{
		{`answer.Lookup.GetGroup() != question.group`, `answer.Lookup == nil`},
	}},
	{name: "expired-lookup-is-renewed-unseen", file: "internal/gateway/router/lookup.go", edits: []edit{
		{"\tmerge(q, reply, answer)", ``},
	}},
	{name: "drain-forgets-the-homes", file: "internal/gateway/router/homes.go", edits: []edit{
		{`reply.JobsLeft += h.countJobsLeft()`, `h.countJobsLeft()`},
	}},
	{name: "each-home-has-one-of-a-services-one", file: "internal/txn/dispatch/limits.go", edits: []edit{
		{`return min(homes, sharedConcurrency(`, `return max(homes, 0*sharedConcurrency(`},
	}},
	{name: "rewound-home-is-believed", file: "internal/txn/home/mark.go", edits: []edit{
		{`r.SeenPosition = m.state.Leadership, m.state.Entries`, `r.SeenPosition = m.state.Leadership, 0`},
	}},
	{name: "no-order-across-homes", file: "internal/txn/dispatch/order.go", edits: []edit{
		{`item.Awaited = append(item.Awaited, first.ID)`, ``},
	}},
	{name: "release-to-one-home", file: "internal/txn/dispatch/order.go", edits: []edit{
		{`range awaited.Homes {`, `range awaited.Homes[:1] {`},
	}},
	{name: "giving-up-releases-another-homes-mail", file: "internal/txn/outbox/proxy.go", edits: []edit{
		{`e.Links.Refusable = finished.Links.GetRefusable()`, ``},
	}},
	{name: "parking-frees-the-ordering-key", file: "internal/txn/dispatch/dispatch.go", edits: []edit{
		{`d.owner.Parked(d.Outbox.ParkProxy(item.Effect, home))`, `d.owner.Parked(d.Outbox.ParkProxy(item.Effect, home)); d.finished(item.Effect, &wire.Result{})`},
	}},
	{name: "outcome-expires-while-a-home-owes", file: "internal/txn/home/home.go", edits: []edit{
		{`item.ClockUs, item.OwedSpans`, `item.ClockUs, nil`},
	}},
	{name: "given-up-write-counts-only-once-returned", file: "internal/txn/release.go", edits: []edit{
		{"r != nil && r.External", "r != nil && r.External && r.LastWrite == 0"},
	}},
	{name: "restore-keeps-its-leadership", file: "internal/txn/operator.go", edits: []edit{
		{`Loss{History: restored,`, `Loss{History: m.log.Leadership,`},
	}},
	{name: "restored-orderer-does-not-wait-for-homes", file: "internal/txn/dispatch/restore.go", edits: []edit{
		{`MustAcknowledge = f.Sent()`, `MustAcknowledge = 0 * f.Sent()`},
	}},
	{name: "open-attempt-commits-to-a-lost-home", file: "internal/txn/gate.go", edits: []edit{
		{`m.dispatch.Diverged(); reason != nil`, `m.dispatch.Diverged(); false`},
	}},
	{name: "unready-home-is-used", file: "internal/txn/dispatch/homes.go", edits: []edit{
		{` && d.feeds[ready].Acknowledged() > 0`, ``},
	}},
	{name: "backlog-leaves-out-homes", file: "internal/txn/delivery.go", edits: []edit{
		{`m.dispatch.Owed(service) <`, `m.outbox.Owed(service) <`},
	}},
	{name: "queued-read-joins-a-deadlock", file: "internal/txn/claims/readqueue.go", edits: []edit{
		{" && !c.Awaited(t) {", " {"},
	}},
	{name: "undo-beneath-a-call", file: "internal/gateway/run/latch.go", edits: []edit{
		{"t.sealed || t.latch.mode == exclusive", "true"},
	}},
	{name: "seal-over-an-unknown-call", file: "internal/txn/pendingcall.go", edits: []edit{
		{"if !seal.ListsDropped {", "if true {"},
	}},
	{name: "effect-overtakes-an-intent-that-read-a-store", file: "internal/txn/intents/locks.go", edits: []edit{
		{"if timestamp == 0 && u.waits == frontier.Add {", "if false {"},
	}},
	{name: "repair-claims-while-it-waits-for-funds", file: "internal/txn/validate.go", edits: []edit{
		{"if m.mustDebitFirst(t, seal) {", "if false {"},
	}},

	// A repeated request is attended, but not for long. A late yes counts once. An outage costs few charges.
	{name: "request-is-never-attended", file: "internal/txn/approvals/approvals.go", edits: []edit{
		{"if row.Yes != nil ||", "if false ||"},
	}},
	{name: "attended-requests-leave-no-rest", file: "internal/txn/approvals/turns.go", edits: []edit{
		{"restFactor = 10", "restFactor = 1"},
	}},
	{name: "queued-request-loses-its-time", file: "internal/txn/approvals/approvals.go", edits: []edit{
		{"StopsClock || ap.queued(t) {", "StopsClock {"},
	}},
	{name: "late-yes-covers-other-effects", file: "internal/txn/approvals/late.go", edits: []edit{
		{" && r.Effects == ask.GetEffects()", ""},
	}},
	{name: "late-yes-counts-twice", file: "internal/txn/approvals/late.go", edits: []edit{
		{"return r == request", "return false"},
	}},
	{name: "obstacle-is-ignored", file: "internal/txn/submissions/obstacle.go", edits: []edit{
		{"return row.Obstacle", "return nil"},
	}},
	{name: "obstacle-lasts-for-ever", file: "internal/txn/submissions/obstacle.go", edits: []edit{
		{"maxObstacleUs = 3600 *", "maxObstacleUs = 3600_000 *"},
	}},

	// No run ends on a trace, a failed read or a balance from another time.
	{name: "trace-is-ignored", file: "internal/txn/traces/traces.go", edits: []edit{
		{"if touches(row, told) && !knows(row, told) {", "if false && touches(row, told) {"},
	}},
	{name: "trace-becomes-known", file: "internal/txn/traces/traces.go", edits: []edit{
		{"if !touches(row, told) && !knows", "if !knows"},
	}},
	{name: "known-answer-outlives-a-commit", file: "internal/txn/watch.go", edits: []edit{
		{"m.traces.Changed(resource)", ""},
	}},
	{name: "record-changes-back-around-a-balance", file: "internal/txn/watch.go", edits: []edit{
		{"m.accounts.BeforeChange(resource, m.holdsNow)", ""},
	}},
	{name: "stale-answer-becomes-known", file: "internal/txn/trace.go", edits: []edit{
		{"if !m.changedSince(t, told.Resources, told.Since) {", "if true {"},
	}},
	{name: "tombstone-lacks-its-mark", file: "internal/txn/marks.go", edits: []edit{
		{"outcome.CopyMark(row, &mark.row)\n\t\tmark.workflow", "mark.workflow"},
	}},
	{name: "history-ignores-its-id", file: "internal/txn/losses/renamed.go", edits: []edit{
		{"id != 0 && t.IDAt(s, before) == id ||", ""},
	}},
	{name: "undone-call-is-kept", file: "internal/txn/traces/undone.go", edits: []edit{
		{"return a.Target == b.Target &&", "return false && a.Target == b.Target &&"},
	}},
	{name: "write-rests-on-a-snapshot", file: "internal/txn/validate.go", edits: []edit{
		{"if m.restsOnASnapshot(t, seal, stale) {", "if false {"},
	}},
	{name: "failed-read-is-caught", file: "internal/gateway/run/facts.go", edits: []edit{
		{"return readFailure{failure}", "return failure"},
	}},
	{name: "decline-hides-what-is-unchecked", file: "internal/gateway/run/ending.go", edits: []edit{
		{"e.seal.Unchecked = t.unchecked()", "_ = t.unchecked()"},
	}},
	{name: "balances-need-not-be-true-together", file: "internal/txn/validate.go", edits: []edit{
		{" && len(seal.Unsteady) == 0", ""},
	}},
	{name: "early-turn-blocks-others", file: "internal/txn/approval.go", edits: []edit{
		{"if m.approvals.AnyTurns() && m.approvals.SendBack(o.Holder) {", "if false {"},
	}},
	{name: "commit-keeps-an-old-balance", file: "internal/gateway/run/balances.go", edits: []edit{
		{"return !t.learntSinceBalance(c.Resources[0])", "return true"},
	}},
}
