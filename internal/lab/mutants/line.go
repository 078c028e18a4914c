package main

// These break the rules for batches in a line.
func init() {
	const (
		line     = "internal/gateway/line/line.go"
		postgres = "internal/gateway/driver/pgdriver/"
	)
	one := func(name, file, from, to string) mutant {
		return mutant{name: name, file: file, edits: []edit{{from, to}}}
	}
	mutants = append(mutants,
		one("follower-reports-first", line, "return l.places[0] == p, p.dismissed", "return true, p.dismissed"),
		one("follower-outlives-a-broken-batch", line, "behind.dismissed = true", "_ = behind"),
		one("follower-shares-no-row", postgres+"foldbehind.go", "row.shared = r.place.Shares(", "row.shared = false && r.place.Shares("),
		one("bet-is-not-checked", postgres+"foldearly.go", "if r.early != nil && !r.isAsWrittenEarly() &&", "if false &&"),
		one("refused-write-stays-under-a-later-one", postgres+"foldearly.go", "!(r.passedEarly && r.", "!(r."),
		one("slice-uses-an-early-insert", postgres+"forecast.go", "f.sliced > 0 && f.rows[", "false && f.rows["),
		one("late-intent-stores-an-old-time", postgres+"fold.go", " || f.present.joinedLate }", " }"),
		one("guard-tests-nothing", postgres+"foldguard.go", "{{sql: unsurprisedSQL, guards: errSurprised}}", "{}"),
		one("guard-skips-a-counter", postgres+"foldguard.go", "}}, counters, writes)", "}}, counters[:0], writes)"),
		one("guard-takes-any-vote", postgres+"foldguard.go", "AND last_grant <= $3 THEN", "OR last_grant <= $3 THEN"),
		one("open-follower-proves-no-new-floor", "internal/gateway/relay/open.go", "|| !f.hasLanesFloors() {", "{"),
		one("numbered-row-is-early", postgres+"foldearly.go", "(r.start != nil || !t.Numbered)", "true"),
		one("second-try-meets-its-follower", postgres+"lane.go", "if batch.Place().GoAlone(ctx); len", "if len"),
		one("local-commit-passes-a-new-standby", postgres+"localcommits.go", "at.isLocal && len(names) > 0", "false"),
		one("counter-is-not-checked", postgres+"foldcounter.go", "range counters {", "range counters[:0] {"),
		one("frozen-follower-keeps-its-rows", postgres+"lane.go", "d.evictFollowers(batch)", "_ = d.evictFollowers"),
	)
}
