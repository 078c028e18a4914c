package main

// These break the rules for embedded records and for searches.
func init() {
	const (
		store   = "internal/txn/embedded/embedded.go"
		gateway = "internal/gateway/run/search.go"
		locks   = "internal/txn/intents/locks.go"
		gate    = "internal/txn/claims/gate.go"
	)
	one := func(name, file, from, to string) mutant {
		return mutant{name: name, file: file, edits: []edit{{from, to}}}
	}
	mutants = append(mutants,
		one("search-is-not-validated", store, "ready && same && len(left) == 0", "ready"),
		one("search-counts-its-keys", store, " && left[0] == key", ""),
		one("search-reads-no-record", gateway, "len(a.Ops) == 0 || a.Ops[0].Kind != wire.Op_GET", "len(a.Ops) == 0"),
		one("search-misses-own-writes", gateway, "ok && search.Covers(c.Search, key)", "ok && false"),
		one("search-makes-up-for-nothing", gateway, "v.query.Limit += uint32(len(v.written))", ""),
		one("search-uses-half-an-index", store, "index == nil || index.Building", "index == nil"),
		one("index-keeps-what-has-left", store, `left != entered && left != ""`, "false"),
		one("index-is-built-of-one-slice", store, "records == sliceRecords || size >= sliceBytes\n\t\treturn !index.Building",
			"false\n\t\treturn records < sliceRecords && size < sliceBytes"),
		one("read-outlives-a-write", "internal/txn/table/sorted.go", "delete(s.recent, c.key)", ""),
		one("configuration-hides-records", "internal/txn/configuration.go", "!m.embedded.Empty(name)", "false"),
		one("search-claims-nothing", "internal/txn/validate.go", "m.claims.Claim(t, search.Resource(s), frontier.Read)", "_ = search.Resource(s)"),
		one("write-names-no-index-key", gateway, "keys = records.IndexKeys(keys, op.Value)", ""),
		one("search-ignores-scopes", gate, "search.Range(s), frontier.Check", "search.Resource(s), frontier.Check"),
		one("intent-locks-no-search", locks, "add(frontier.Read, frontier.Read, search.Resource(s))", "_ = search.Resource(s)"),
		one("intent-locks-no-index-key", locks, "add(frontier.Add, frontier.Add, a.IndexKeys...)", "add(frontier.Add, frontier.LogCall, a.IndexKeys...)"),
		one("intent-of-old-indexes-is-passed", "internal/txn/intents/indexes.go", "if !older || ", "if true || !older || "),
		one("declines-search-is-a-snapshot", "internal/txn/decline.go", "len(seal.Searches)+len(seal.Refusals) == 0", "len(seal.Refusals) == 0"),
		one("add-changes-an-indexed-field", "internal/catalog/documents.go", "slices.Contains(r.Index, field))", `field == "")`),
		one("worker-drops-an-approval", "internal/catalog/collections.go", "own.ApprovalMs > grown.ApprovalMs", "starting"),
	)
}
