// Package approvals keeps the requests that wait for a person, and the answers to them.
//
// A seal that needs approval goes through the gate like any other, so nobody is asked about a run that is stale
// already. Where it would commit, it opens a request and drops its claims. After a yes, which is a person's approval,
// it goes through the gate again. The contract (I29):
//
//   - Approved is true only with a yes to the digest of that very seal's effects. Otherwise: a person approves a
//     refund of 10, a repair makes it 90, and that commits.
//   - What a run learned from a service before the yes, and the log cannot check, is reported by Stale.
//   - While a request is open, the attempt's deadline is when the request expires.
//   - An answer counts once, however often it is sent.
//
// The caller drops the claims of an attempt that asks, wakes it after a yes, and aborts every branch after a no.
// Only an attempt that has asked, or has paused with buried reads, has a row here.
package approvals
