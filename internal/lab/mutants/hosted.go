package main

// These break the rules for functions that workers run.
func init() {
	const (
		workers = "internal/gateway/driver/workerdriver/"
		routing = "internal/txn/outbox/hosted.go"
	)
	one := func(name, file, from, to string) mutant {
		return mutant{name: name, file: file, edits: []edit{{from, to}}}
	}
	mutants = append(mutants,
		one("raised-error-had-no-effect", workers+"answer.go", "\tdefault:\n", "\tdefault:\nanswer.Kind = driver.Retry\n"),
		one("ended-stream-had-no-effect", workers+"host.go",
			`&api.Return{Message: "its worker's`, `&api.Return{Kind: api.Return_RETRY, Message: "its worker's`),
		one("unlogged-result-is-forgotten", workers+"host.go", "return !r.unkeyed && !r.abandoned", "return true"),
		one("silent-worker-gets-calls", workers+"workers.go", "h.silent > maxSilentTicks || w.leaving", "w.leaving"),
		one("calls-take-the-slots-of-undos", workers+"host.go", "if r.awaited {", "if false {"),
		one("forged-ticket-settles", workers+"ticket.go", "!hmac.Equal(signed[len(body):], w.sign(body)) || ", ""),
		one("late-error-had-no-effect", workers+"ticket.go", "(r.Kind == api.Return_REFUSED || r.Kind == api.Return_RETRY) && ", ""),
		one("forwarded-call-runs-twice", workers+"forward.go", "case s == nil && now", "case time.Now()"),
		one("result-of-another-history-counts", "internal/transport/wire/route.go", "r.Leadership == nil ||", "true ||"),
		one("hosted-job-goes-to-any-gateway", "internal/txn/outbox/jobs.go", "if wire.IsHosted(e.Service) {", "if false {"),
		one("old-offers-come-back", routing, " || offers.Number <= o.relays.Get(gateway).Offers.GetNumber()", ""),
		one("waiting-calls-fill-the-slots", routing, "job.Direct || ", ""),
		one("contract-changes-under-a-live-worker", "internal/txn/declare.go", "len(m.outbox.OfferedBy(service)) > 0", "false"),
		one("contract-changes-under-owed-calls", "internal/txn/declare.go", "m.checkUnused(changed, false)", "m.checkUnused(changed, true)"),
		one("any-token-may-offer", "internal/gateway/apiserver/hosting.go", "!caller.MayOffer(d.Function)", "false"),
	)
}
