package main

// These break the rules for writes that commit before their record is loaded.
func init() {
	const deferred = "internal/txn/deferred.go"
	one := func(name, file, from, to string) mutant {
		return mutant{name: name, file: file, edits: []edit{{from, to}}}
	}
	mutants = append(mutants,
		one("bounded-add-is-blind", "internal/txn/record/blind.go", "op.Min == nil && op.Max == nil && ", ""),
		one("huge-add-is-blind", "internal/txn/record/blind.go", "&& small", "&& (small || true)"),
		one("refusable-write-is-blind", "internal/txn/record/blind.go", " && !a.Refusable", ""),
		one("newest-deferred-write-first", "internal/txn/resources/deferred.go",
			"append(r.Deferred, e.Id)", "slices.Insert(r.Deferred, 0, e.Id)"),
		one("base-hides-deferred-writes", "internal/txn/resources/records.go",
			"case r != nil && len(r.Deferred) > 0:", "case r != nil && len(r.Deferred) > 0 && !t.Current(had):"),
		one("old-base-ends-a-deferral", deferred, "m.resources.Current(base)", "base.Position != 0"),
		one("old-tables-base-ends-a-deferral", deferred, " && m.honors(r, version)", ""),
		one("no-load-is-owed", deferred, "m.oweLoad(run, r, a.Service)", ""),
		one("load-does-not-keep-its-row", deferred, "m.resources.Owe(load, r)",
			"m.resources.Owe(load, r)\nm.resources.Delivered(load, r)"),
		one("every-load-counts", deferred, "case len(r.Deferred) == 0:", "case len(r.Deferred) == 0 && !result.Loaded:"),
		one("operators-word-is-a-load", deferred, "case result.Loaded:", "case result.Kind == wire.Result_DONE:"),
		one("deferred-list-is-unbounded", deferred, "waiting <= maxDeferredOps", "waiting > 0"),
		one("blind-adds-copy-without-bound", deferred, "copies <= maxBlindCopies", "copies >= 0"),
		one("deferred-write-is-not-owed", "internal/txn/outbox/deferred.go", "e.Links.Blockers = 1",
			"e.Links.Blockers = 1\no.service(e.Service).Owed--"),
		one("deferred-write-keeps-no-outcome", "internal/txn/outbox/span.go",
			"o.get(id) != nil", "o.get(id) != nil && len(o.get(id).Ops) == 0"),
		one("impossible-add-is-dropped", deferred, " && record.StillValid(nil, r.Value, m.outbox.Edit(effects[0]).Ops)", ""),
		one("intents-impossible-add-is-dropped", deferred,
			"(!r.Known || r.External || !record.StillValid(nil, r.Value, a.Ops))", "!r.Known"),
		one("intent-adopts-a-missing-base", "internal/txn/intents/pins.go", "} else if !record.BlindAccess(a) {", "} else {"),
		one("parked-deferred-write-is-retried", "internal/txn/delivery.go", "case retry && len(e.Ops) > 0:", "case false:"),
		one("restore-keeps-deferred-writes", "internal/txn/operator.go", "m.doubtDeferred()", ""),
		one("resend-drops-a-deferred-write", "internal/txn/outbox/deferred.go",
			"e.Links.Blockers, e.Links.Inherited = 0, false", "e.Links.Blockers = 0"),
		one("new-terms-keep-deferred-writes", "internal/txn/configuration.go", "m.parkDeferredIn(names)", ""),
		one("verdict-defers-on-old-terms", deferred, " || !m.honors(r, run.seal.ConfigurationVersion)", ""),
		one("home-returns-no-load", "internal/txn/home/home.go", "m.item.Loaded = result", ""),
		one("reader-misses-deferred-writes", "internal/gateway/run/blind.go", "if !asked.Deferred {", "if true {"),
		one("put-spoils-a-blind-add", "internal/catalog/blind.go", "case op.Kind == wire.Op_PUT:", "case false:"),
		one("add-is-blind-beside-any-put", "internal/catalog/blind.go", `.Str == "integer"`, `.Str != "none"`),
		one("huge-add-has-no-bound", "internal/catalog/blind.go", "case op.Delta > record.MaxBlindDelta:", "case false:"),
	)
}
