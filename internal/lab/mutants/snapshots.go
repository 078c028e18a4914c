package main

// These break the rules for snapshots and wide claims.
func init() {
	const (
		moment = "internal/gateway/run/moment.go"
		rest   = "internal/txn/claims/rest.go"
	)
	one := func(name, file, from, to string) mutant {
		return mutant{name: name, file: file, edits: []edit{{from, to}}}
	}
	mutants = append(mutants,
		one("snapshot-awaits-no-verdict", moment, "lane.Concluded < m.Reach(lane)", "false"),
		one("snapshot-lacks-commits", moment, "m.Reach(lane) < last.Number", "false"),
		one("snapshot-of-another-server", moment, " && lane.Server != m.Server", " && false"),
		one("snapshot-lacks-a-joint-commit", moment, "last.Service == m.service", "lane.Service == m.service"),
		one("snapshot-of-an-old-primary", moment, "i < len(lane.Servers)-1", "false"),
		one("snapshot-of-a-passed-intent", moment, "lane.PassedAt >= m.position || ", ""),
		one("snapshot-of-two-moments", "internal/gateway/run/snapshot.go", "m != nil && !m.Missed()", "m != nil"),
		one("snapshot-of-two-services", "internal/gateway/run/snapshot.go", "s.validated = true", "s.validated = false"),
		one("snapshot-call-is-not-confirmed", "internal/gateway/run/snapshotcall.go", "confirmed.Position != 0", "confirmed != nil"),
		one("snapshot-shows-a-pending-statement", "internal/catalog/isolation.go", "tool.Tier != Read && ", "false && "),
		one("wide-claims-never-rest", rest, "restRatio = 9", "restRatio = 0"),
		one("rest-ends-a-turn", rest, " && !c.hasTurnOn(t, resource)", ""),
		one("brief-claims-rest", rest, "briefUs = 500_000", "briefUs = 0"),
		one("rest-holds-up-a-pending-call", rest, " && !c.holdsOthersUp(t, resource)", ""),
	)
}
