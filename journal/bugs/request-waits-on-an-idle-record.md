# request-waits-on-an-idle-record: a repeated request is not shown for minutes, though nobody wants its record

Closed by [early turns](../attended-approvals.md#early-turns).

## How it showed

The outside check's trial `database` did not drain within its 150 s, with the seed 101903. Three submitted workflows had waited on `(approval)` for 57 to 76 s, and no request was shown.
Only one other workflow had ended in the last 40 s. Each of the three had had a yes that a repair then spoiled. Their holds and a credit stood meanwhile. No data was lost.
`crowded` failed likewise, with one direct run that had waited for 54 s.

`TestARepeatedRequestIsShownSoonIfNobodyElseWantsItsRecord` shows it with one record. A sale waits for 30 s behind an attended request. The next request is then not shown for 260 s, in which nothing else happens.

## Cause

An attended request that has kept others waiting leaves all its resources to rest for nine times as long. The rest goes on after the load has gone, and a younger request queues behind an older one.

The record fits that. The oldest of the three, w7699, had its second yes at 133 s and was repaired until 145 s, behind the database's backlog. That time counts as a part of its turn, and would earn a rest until after 250 s.
The second shares a row with it. Which resource held up the third is not established, since no listing shows a rest.

That second yes came within about a second, and did not commit. By the times, another workflow's write of the row was with the database already when the request was put.

## What was considered

The rest is what keeps attended requests to a tenth of a record's time, so it cannot simply end when the record is idle.
The request could be shown early, and lose its claims as soon as somebody waits. It could then lose a yes by that, which a request that waits for its turn must not.
A budget that a quiet record earns back would keep both bounds, but would not help a record that has just been busy.

The check's limit was not raised. Any trial with approvals can fail in this way.
In [a later run](../outside-check.md#a-part-again-after-three-more-fixes), three of four load trials did not drain, and one had 35 workflows waiting. So this takes no unusual set-up.
