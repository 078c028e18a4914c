package main

// These break the rules for chains and their fence.
func init() {
	const fence = "internal/gateway/run/fence.go"
	one := func(name, file, from, to string) mutant {
		return mutant{name: name, file: file, edits: []edit{{from, to}}}
	}
	mutants = append(mutants,
		one("chain-has-no-fence", "internal/transport/wire/pending.go", "Pending: true}", "Pending: false}"),
		one("chain-needs-no-offer", fence, "e.request.Fence == api.Fence_FENCE_UNSPECIFIED || ", ""),
		one("fenced-run-fetches", fence, "return t.fence != nil && t.fence.run == t.run }", "return false }"),
		one("fenced-run-is-refused", "internal/txn/intent.go", "case restsOnPending(seal):", "case false:"),
		one("fenced-run-is-in-the-history", "internal/gateway/run/details.go", "if t.hasPending() {", "if false {"),
		one("fence-is-lost-in-a-move", "internal/gateway/run/receipt.go", "t.fence = &fence{run: r.FencedRun}", "t.fence = nil"),
		one("fenced-run-releases", "internal/gateway/apiserver/fence.go", "if !withheld {", "if !withheld || true {"),
		one("fenced-run-takes-a-step", "client/step.go", "tx.run.attempt.leaveFence(); err != nil", "error(nil); err != nil"),
		one("missed-seal-follows-again", "internal/txn/chain.go", "seal.NeedsRepair = true", "seal.NeedsRepair = false"),
	)
}
