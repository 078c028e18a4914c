// Package resources remembers what the log knows about each record and each other resource.
//
// A resource has a Row while it is in use: while an effect on it is undelivered, a pending call locks it, or an
// attempt has pinned it. At the end of the entry in which its last use ends, it goes into the record cache, and
// record_memory later it is forgotten. The horizon is the last change to anything that has been forgotten.
// The contract:
//
//   - A resource that is not remembered is owed nothing, and has not changed since the horizon. So its service has
//     its committed value, and a load from at or after the horizon can be believed (records.go).
//   - A record's committed value is remembered from the commit of a write until after that write's delivery.
//     After a blind write it may not be known yet. The record is then deferred, and no load is believed as it is.
//   - An embedded record has no row. Its committed value is always known, and is in package embedded.
//   - Under a first segment that is watched, a row also sums up all that is below it. So the questions that an opaque
//     read asks about a prefix take a few lookups, however many resources lie under that prefix (tree.go, deep.go).
//   - The Owner hears of everything that may let a waiting command go on.
//
// Callers read a Row's fields, and change them only through this package, apart from those that are marked.
// A Row and its strings and bytes are valid until the end of the entry in which its last use ends.
package resources
