package main

// These believe an answer that proves nothing: a service's, a cache's, or the first of a model's two equal calls.
func init() {
	const (
		relay   = "internal/gateway/relay/"
		http    = "internal/gateway/driver/httpdriver/"
		skipped = "internal/gateway/run/skipped.go"
		stated  = "internal/catalog/stated.go"
	)
	one := func(name, file, from, to string) mutant {
		return mutant{name: name, file: file, edits: []edit{{from, to}}}
	}
	mutants = append(mutants,
		one("repeat-passes-a-change", skipped, "!isExcused && c.stands()", "!isExcused && false && c.stands()"),
		one("repeat-passes-an-unseen-change", skipped, "len(r.UnseenChanges) > 0", "false"),
		one("repeat-hides-a-kept-write", "client/repeat.go", "r.keptBack != first.keptBack", "false"),
		one("bare-refusal-of-a-resend-is-final", relay+"send.go", "copied && mayBeAProxys(answer)", "false"),
		one("keyless-429-goes-unexplained", stated, "!t.explains429()", "false"),
		one("cache-may-answer-an-effect", stated, "t.Request.isGET() || t.Undo.isGET()", "false"),
		one("not-seen-needs-no-date", http+"httpdriver.go", "!d.service.StatesClockError", "false"),
		one("read-asks-one-way", http+"freshness.go", "!d.service.HTTP.MayBeCached || ", "true || "),
		one("two-answers-count-as-one", http+"freshness.go", "return bytes.Equal(a, b)", "return true"),
		one("second-get-needs-no-permit", relay+"rate.go", "if !e.service.HTTP.MayBeCached {", "if true {"),
		one("shutout-spares-no-key", relay+"shutout.go", "e.isProbe || !e.isShutOut()", "true"),
		one("shutout-takes-commits", "internal/txn/rates/shutout.go", "nowUs < s.RefusesUntilUs", "nowUs < 0*s.RefusesUntilUs"),
	)
}
