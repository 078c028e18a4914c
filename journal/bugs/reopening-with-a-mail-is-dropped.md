# reopening-with-a-mail-is-dropped: "open, close, open" commits closed if its function also mails

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

A function sets a ticket's status and sends a mail. A model called it with open, closed and open. In all four adapters the third call was answered as a repeat, with "The ticket is open", and the workflow committed with the ticket closed.
[The contract](../../docs/contract.md#a-repeated-call) says that such a workflow aborts, since it "has since changed what that call acted on". In Python an `update`, or an `after_commit` in place of the mail, does the same. 0.3.0 has it too.

## Cause

For a function that has called a tool, `AgentRun._runs_again` (`_agents/run.py`) and `#runsAgain` (`agents/conversation.ts`) ask only whether a record that it *read* has been written since.
Whether its own writes were overwritten is asked only of a function with no call. The gateway's `checkSkipped` sees only the mail's resources.

## Fix

[A repeat must be proved](../repeats-in-doubt.md), and the proof covers what the first call wrote, whether or not it called a tool.
In Python an `update` that read nothing stands while its own members do, so "pay, ship, pay" is still a repeat.

## Cost

"Open, close, open" with a mail aborts, unless its function declares `repeat`.

## Tests

The rows that call `buy` in sdk/scenarios/testdata/repeats.json, which all four adapters play. `test_an_update_stands_while_its_own_members_do`.
`test_open_close_open_ends_open_unless_opening_does_more_than_write` had asserted the wrong commit, and now demands the abort.
The script is internal/lab/repro/scripts/clients/reopening_with_a_mail_is_dropped.py.

**The attempt to break it,** by a model that had not written it. Set 5, set 6, set 5, each with an after_commit, aborted in three Python adapters. A true repeat of a set followed by its own add tool aborts needlessly: see own-change-aborts-a-repeat.
