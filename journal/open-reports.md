# Open reports that have no test yet

[The README](../README.md#known-issues) lists the open bugs that have a test. These still need one, or the proof that they cannot happen. Models found them by reading the documents and this journal, unless a link says otherwise.

## What a fix has left

| of | what remains |
| --- | --- |
| [recover-commits-an-aborted-workflow](bugs/recover-commits-an-aborted-workflow.md) | An unconfirmed commit is named and parked, but its outcome and its embedded records can be read |
| [removed-tokens-workflows-stay-open](bugs/removed-tokens-workflows-stay-open.md) | An attempt is missed if its gateway has restarted first |
| [replaced-token-aborts-a-moved-workflow](bugs/replaced-token-aborts-a-moved-workflow.md) | A workflow that has resumed on another gateway still aborts |
| [drain-times-out-a-neighbour](bugs/drain-times-out-a-neighbour.md) | A neighbour that needs a function or a keyless call can still time out |

The fixes of the bugs that the attempts to break the first fixes found have had no such attempt themselves. Nor has any fix whose entry records none.

One thing was seen and not traced: `on_failure` once ran after an operator had aborted a raced workflow.
One thing was seen and not traced. A `get` was twice repaired to an outdated value, just after a statement had changed its row.

## Not taken up yet

| name | what is reported |
| --- | --- |
| row-and-balance-never-true-together | Another program moves money between a row and an account and back, and a workflow commits having seen both full |
| real-day-collapses, peak-day-collapses | [A host that is short of CPU](bugs/overfull-database-collapses.md#what-is-not-shown) commits less when it is offered more. The peak day has not been run again |
| crowded-drains-only-by-deadlines | Waits grow without bound |
| job-queue-gets-a-tenth, wide-claims-exceed-their-tenth | Rests give a queue too little time, or writers |
| starved-gateway-aborts-a-waiter-as-idle, result-collector-thrashes, sick-gateway-unexplained-stall | Starved nodes waste or abort work |
| the checks | Twenty-four tests and rules were loosened, or excuse too much. The worst lets any workflow end at its deadline |

## Checks that second readers found weaker

| check | what it now misses |
| --- | --- |
| the outside check's rule for D14b | Any prepared transaction, or any workflow's wait for a late commit, excuses its probe. Only the probe's own wait should |
| the outside check's replays | They pass `--inexact`, so the default has no outside trial |
| `finished_upgrade_is_not_on_disk.py` | It accepts a refusal whose step works, since 0.2.0's binary cannot be mended |
| `FuzzCommands` | No input has over 600 bytes |
| the workers of the state machine's scripts | They ask again after an empty Take, so a needless one goes unseen |
| the simulator | No stage leaves a refusal unread, and no operator retries a lost hold plainly |
