// Package submissions keeps the workflows that were submitted by name, and gives them to workers.
//
// A submission is a row from its Submit until its id has a final outcome. It has at most one grant, which names a
// worker's lease. The contract (docs/protocol/submissions.md, the rules W):
//
//   - A submission leaves the table only through End, which the caller invokes in the step that makes the outcome final.
//   - A grant ends with its lease, with a release, or when its attempt starts to wait for a person. Its number is never
//     used again, so Holds fences a worker that has not noticed.
//   - A worker hears of each of its grants however many replies are lost, because a Take says what it has heard.
//   - A submission that is asleep or parked lies on disk, on the shelf. A *Row is good only until the end of its entry (rows.go).
//   - Whatever the cluster gives up on is parked, and so stays listed, unless code listens for its failure (told.go).
//   - Every run of a stage sees the same (stages.go), and that includes the one signal that was accepted (signals.go).
//   - Steps are a cache. Any may be missing, and none is needed for a right answer.
//
// transitions.go has a submission's states, and the table of the ways between them.
//
// start.go says when one may start, and suspects.go finds the submission that kills its workers.
//
// The package decides nothing about attempts. That an id commits at most once follows from its outcome, as for any workflow.
package submissions
