// Package postgres is a workload's inventory or ledger as a real PostgreSQL database. It starts,
// kills, pauses and fails over its servers, and afterwards writes the service's log from the
// database's own write-ahead log.
//
// So the checker sees what the database really did. Packages bench, fault and outsider call it.
package postgres
