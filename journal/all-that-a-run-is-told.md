# All that a run is told

## The problem

Testers found a dozen wrong commits from plain use. In each, a run had learned something by a way that no check listed: a caught failure, a snapshot, or an accepted call that was its own cancelled order.
The three rules below turn those lists round. No throughput was measured for them.

## Failures

One function, `tagAnswer`, gives each answer its tag. A failure bars the commit unless it is validated, or is exempt.

| option for a failure that follows from records | verdict |
| --- | --- |
| leave it out of the footprint, as 0.3.0 did | [loses a deposit](bugs/failed-add-is-not-validated.md) |
| bar the commit | built first, for searches. `TestASearchThatFindsTooMuchFailsAndASmallerOneDoesNot` failed, and rightly: the error tells the program to ask for less |
| make it a refusal | code could not tell "no integer" from "no funds" |
| **give it a refusal's tag, and seal it as a read** | chosen. Nothing in the log changes, so it holds at once |

Exempt are an outage, an invalid call, a reversible call that Sluice has turned down or will undo, and a read that names nothing. The first list lacked `EXTERNAL_WRITE`.
Simulator seeds 6000000000048 and 2000000000027 then stopped a workflow "for nothing", which is how a list of safe cases should fail.

## Undos

0.3.0 took two undos for different unless their digests were equal, and had no digest in three cases. Now they are the same unless [something shows otherwise](../docs/protocol/drivers.md#answers-that-may-show-a-trace).
To match every call whose result was late would fail each retry after a stall, so the log fills the digest in when the result comes.
An undo's body may carry a quantity, so on shared resources only its path and the result count. That wrongly fails two lines of one cart, and a tool whose undo names nothing, unless it states `never_returns_undone`.

A function's undo is opaque. To match all its calls would fail every retry of a hosted charge, so its whole result is compared. A function that returns the cancelled order with another status, and does not refuse, is therefore not caught.

## Writes after a snapshot

| option for a tool that is not a record's | verdict |
| --- | --- |
| refuse every write to a covered resource | breaks "list the orders, then place one" |
| refuse it if the resource's last change is later than the snapshot | the workflow's own undo is such a change, and the log forgets changes after `record_memory` |
| keep every later commit under a covered name | unbounded for a busy table and a paused workflow |
| **judge SQL by its form, and keep 64 commits for the rest, with the second option beyond those** | chosen |

SQL is judged by its form because the log never sees other programs' writes. That refuses a sound `UPDATE ... WHERE state = 'open'` too, until the workflow reads the row first.
A resource's name is all that ties two opaque tools, or two statements on a table that is no collection's.
A tester then broke the rule for SQL in both directions, and [another](unchanged-since-the-snapshot.md) took its place.

The gateway could have attached a snapshot to its caller, but the two may be on different gateways. So the log does, and an HTTP caller that leaves out `covered` pays for one more seal.

## Tests that changed

- The shop of `undotrace_test.go` and the simulator's `swap` state `never_returns_undone`, which is true of both. Their undos name nothing.
- Two tests in `blind_test.go` expect a failure for an add to text, where they expected a refusal.
- "a role needs only privileges on tables" now expects a refusal until the role may lock the row that it reads.
- The mutant `undone-call-is-kept` breaks the new comparison.
