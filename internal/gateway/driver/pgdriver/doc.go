// Package pgdriver reaches PostgreSQL. Rows of the user's tables are records, and
// parameterised statements are opaque tools.
//
// The database decides each commit that uses it (driver.Decider). Decide, in lane.go, locks the lane's row, applies
// a batch of intents in one SQL transaction (transaction.go), and stores the verdicts in that same transaction.
// stepwise.go defines what an intent's steps mean, and script.go sends many intents' statements without waiting for each
// result. locks.go and cancel.go keep other programs' locks from stalling the lane, budget.go a slow intent, and
// suspects.go a poisonous one. primary.go keeps all sessions on one server, watch.go finds its successor,
// and durable.go and standbys.go say when a commit counts.
// joint.go decides a batch together with other databases, and prepared.go ends what such a batch has left in doubt.
//
// Intents that only use rows of ordinary tables take a quicker way to the same verdicts: see fold.go, and foldbehind.go for a batch that follows others in flight.
//
// The driver alters none of the user's tables, and keeps three of its own beside them (schema.sql).
// A promise's early steps are prepared beside the lane (promiseprepare.go), and committed before it (promiseapply.go).
// Its late writes (promise.go) need pins and a guard, whose SQL the driver only prints.
//
// A Driver owns its connections to one database. An intent is applied wholly or not at all, and gets the same
// verdict however often it is sent. Package drivers opens it, and package relay calls it.
package pgdriver
