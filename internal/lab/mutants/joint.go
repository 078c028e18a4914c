package main

// These break the rules for workflows over several databases.
func init() {
	const (
		aside    = "internal/txn/intents/aside.go"
		turns    = "internal/txn/intents/turns.go"
		postgres = "internal/gateway/driver/pgdriver/"
	)
	one := func(name, file, from, to string) mutant {
		return mutant{name: name, file: file, edits: []edit{{from, to}}}
	}
	mutants = append(mutants,
		one("lanes-take-no-turns", turns, "other.uses[service] > 0 || ", ""),
		one("verdict-awaits-no-participant", aside, " && len(v.Awaited) == 0 || v.Kind", " || v.Kind"),
		one("verdict-passes-a-held-one", aside, "if len(l.held) == 0 &&", "if len(l.held) >= 0 &&"),
		one("seal-passes-a-late-intent", aside, "if in.late.Empty() {", "if true {"),
		one("old-word-finishes-a-subordinate", aside, "if v.Number <= finished.Number {", "if true {"),
		one("resolver-always-commits", postgres+"prepared.go", "[token == decision.intentID]", "[true]"),
		one("resolver-always-rolls-back", postgres+"prepared.go", "[token == decision.intentID]", "[false]"),
		one("lost-subordinate-is-finished", postgres+"prepared.go", "after.decided < decision.decided", "false"),
		one("unlocked-read-is-not-confirmed", postgres+"agree.go", "!p.accepted(i) || len(a.Participants) == 0", "!p.accepted(i) || true"),
		one("refusal-rests-on-a-withdrawn-intent", postgres+"agree.go", "j.size = j.wellFounded()", "_ = j.wellFounded()"),
		one("joint-commit-holds-no-read", postgres+"jointreads.go", "if writesElsewhere && !overwritten {", "if writesElsewhere && !overwritten && false {"),
		one("reads-are-released-before-a-late-commit", postgres+"joint.go", "j.leaveReadsHeld()", "_ = j"),
		one("sweep-releases-reads-before-their-writes", postgres+"jointreads.go", "range decided {", "range decided[:0] {"),
		one("lane-ignores-a-prepared-one", postgres+"beside.go", "!t.accompanied ||", "true ||"),
	)
}
