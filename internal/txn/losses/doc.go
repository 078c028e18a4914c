// Package losses remembers what the databases have lately committed, so that the log can name what one of them loses
// when a standby that was behind is promoted, and can have that replayed (I43).
//
// The tail (tail.go) has every accepted intent of a lane, in epoch order, and every statement that a database has committed
// outside its lane. It is bounded, and knows how far the entries that it has dropped had reached. Whenever a gateway finds a
// database on a new server, it audits that: it asks for the pages that reach further than the database does, and logs what that lacks.
//
// It drops nothing that a listed standby may lack (standbys.go).
//
// Each database also has a floor (history.go), which it must show at each use. A gateway that misses the floor audits too.
//
// Each lost entry becomes a parked effect. Until all are replayed or resolved, a row (loss.go) bars the database,
// keeps them in the order of their commits, and numbers the intents of the replay.
//
// An old primary lacks its successor's commits, and has lost nothing. So the log also keeps each database's newest timeline (timelines.go).
//
// The package owns the tables with the prefixes '[', ']', '{', '}' and '|'. Package txn calls it, from lost.go.
package losses
