package stub

import (
	"maps"
	"slices"

	"sluice/internal/lab/workload"
)

// This file puts the tools on the tables that package postgres creates. The configuration says nothing of the tables' constraints.

type settings = map[string]any

// useInventoryTable makes a record the object {"n": value}.
func useInventoryTable(config settings, url string) {
	section(config, "services")[workload.Inventory] = settings{"driver": "postgres", "url": url}
	section(config, "records")[workload.Inventory] = collection(workload.Inventory, "inventory", "key", "n")
	for _, tool := range []string{"check", "reserve", "restock"} {
		section(config, "tools", tool)["field"] = "n"
	}
	section(config, "tools", "put", "schema", "properties")["value"] = objectOf(settings{"n": settings{"type": "integer"}})
}

// useLedgerTables makes an account the object {"balance": value}. A charge or a credit is then
// a buffered add, which the workflow follows with a call of the tool `enter`.
func useLedgerTables(config settings, url string) {
	section(config, "services")[workload.Ledger] = settings{"driver": "postgres", "url": url}
	section(config, "records")[workload.Ledger] = collection(workload.Ledger, "accounts", "key", "balance")
	section(config, "records")["entries"] = collection(workload.Ledger, "entries", "id", "account", "amount")
	for _, name := range []string{"charge", "credit"} {
		tool := section(config, "tools", name)
		tool["field"] = "balance"
		for _, ofAccounts := range []string{"fee", "max", "request", "undo", "undo_leaves_trace"} {
			delete(tool, ofAccounts)
		}
	}
	text := settings{"type": "string"}
	section(config, "tools")["enter"] = settings{
		"description": "Record the entry of a charge or a credit.",
		"records":     "entries", "op": "put", "key": "{id}", "value": "entry",
		"schema": objectOf(settings{"id": text, "entry": objectOf(settings{"account": text, "amount": settings{"type": "integer"}})}),
	}
}

func collection(service, table, key string, columns ...string) settings {
	return settings{"service": service, "table": table, "key_columns": []string{key}, "columns": columns}
}

// objectOf is the schema of an object with just these members.
func objectOf(members settings) settings {
	return settings{"type": "object", "required": slices.Sorted(maps.Keys(members)), "additionalProperties": false, "properties": members}
}

// useOwnTable gives the keyspaces that only the runtime writes a collection, and a copy of each of the inventory's tools, such as own_get.
func useOwnTable(config settings, w *workload.Workload) {
	if !slices.ContainsFunc(slices.Collect(maps.Values(w.Keys)), func(k *workload.Keyspace) bool { return k.SoleWriter }) {
		return
	}
	section(config, "records")["orders"] = collection(workload.Inventory, "orders", "key", "n")
	section(config, "records", "orders")["sole_writer"] = true
	for _, name := range []string{"get", "check", "reserve", "restock", "put"} {
		tool := maps.Clone(section(config, "tools", name))
		tool["records"], section(config, "tools")["own_"+name] = "orders", tool
	}
}

// letCarrierDecide has both databases promise a workflow's writes before its booking.
func letCarrierDecide(config settings) {
	delete(section(config, "tools", "book"), "hold")
	section(config, "tools", "book")["decides"] = true
	section(config, "records", workload.Inventory)["held"] = settings{"n": "held"}
	section(config, "records", workload.Ledger)["held"] = settings{"balance": "held"}
	section(config, "records", "entries")["own_keys"] = true
}
