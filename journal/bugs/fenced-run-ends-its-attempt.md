# fenced-run-ends-its-attempt: with chains, a caller could learn of a value that then aborted

**Fixed** before any release. Found by reading.

| a fenced run | what got out |
| --- | --- |
| called Go's `Tx.Cancel`, or raised Python's `SystemExit` | that it had done so, and Python's exit code |
| replayed a recorded snapshot | that function's `tx` knew of no fence, so it could stream |
| had just moved to another gateway | an abort's reason, a snapshot or a question, if the SDK sent one |
| recorded a step, or released its workflow | the step, or the reason, if the SDK sent one |

**Cause.** The gateway stopped the ways out that somebody had thought of, and the SDKs stopped exceptions.

**Fix.** `apiserver/fence.go` lists every request that can speak for an attempt, with what becomes of it. After a move, a run counts as fenced until its worker names a later one.
An exit or a `Cancel` ends only the run, and so does any snapshot. A signal's handler may still exit. A gateway that has never seen the attempt can only trust the SDK.

The bench's checker had excused a discarded fenced run any value. It now excuses only what the seals that were open could have left.

**Tests.** "aborts" and "aborts-after-a-move" in `TestAGatewayKeepsTheFenceByItself`; "nor an exit" and "nor replayed" in `sdk/scenarios/fence_test.go`.
