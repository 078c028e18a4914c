// Package intents keeps the seals that wait for the verdict of a service, and holds them valid meanwhile.
//
// A service that can refuse a workflow's writes has to be asked before the commit, or the charge and
// the mail would stand while no row changed. This is last-resource commit. Where a valid seal would
// commit, the log records an intent: "this attempt commits if and only if its decider accepts it". The
// decider's verdict is logged later, and ends the intent. The contract:
//
//   - An intent stays valid until its verdict, because Blocker holds back every seal that conflicts with it. No seal is
//     validated against a value that an intent has yet to write, so aborts never cascade (locks.go). A seal that has read such a value
//     may follow the intent in its lane, where the database judges it (ahead.go, pending.go).
//   - Only the decider can end an intent, since it may have applied it already. A lease's expiry, a deadline or an
//     operator merely revokes it.
//   - A database gets its intents through a lane, and the Owner gets their verdicts in that order (lane.go). For any
//     other decider, the caller makes an effect in the outbox, whose result is the verdict.
//   - An intent that uses several databases is in the lane of one. Lanes that share a database take turns (turns.go).
//     While a database is down, the intents that wait for it are set aside, and keep their other databases waiting (aside.go).
//   - An intent that uses databases and makes a deciding call is a promise, and passes through its lane twice (promise.go).
//
// The caller assigns the epoch at the verdict. With an epoch at the intent, a later workflow could
// commit, and mail under the same ordering key, ahead of an earlier epoch.
package intents
