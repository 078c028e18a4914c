# Late writes go first if the early ones hold what was read

## The problem

A booking gets an order, overwrites it, takes stock and credits the revenue. Other programs write orders too, so that write is [prepared](prepared-promises.md), and the other two are late.
Only the prepared writes can lock the order, and they committed first. So a program could lock the order and [miss the late writes](bugs/read-row-is-free-before-late-writes.md).

No two transactions commit at one instant, and a prepared one cannot be amended. So either nothing is late, or the order of the two is turned round.

| option | verdict |
| --- | --- |
| keep the row `FOR KEY SHARE` in a second transaction | It stops only `FOR UPDATE` and `DELETE`, and cannot be had beside a statement's own `FOR UPDATE` |
| hand the lock to a waiting session | The program may have queued first |
| make no write late | Built first, in b5d601c1. The revenue row then serves one call at a time: `shared-orders.toml` fell from 100 a second to **1.5**, and most workflows met their deadlines |
| one pass, whose relay commits the prepared writes after the lane's transaction | The lane's record would precede that commit. A dump from in between has the record and lacks the order, so no replay would bring that back |
| **two applies** | Chosen. Each is an ordinary entry of the tail, so losses are found and replayed as before. It costs one more turn of the lane |

The gateway asks for it when it sees a record that is read and written early. If a statement does that, the preparation finds out, and the gateway seals again.
Other promises keep the old order, which is a turn shorter.

**The epoch comes with the second apply,** so others may see the late writes before it. A take does no harm, since whatever is granted after it would be granted before it. A credit does: B could spend it, and get the earlier epoch.
So a seal with a minimum on that row waits for such a promise. Its use is never registered, so workloads without such promises pay nothing.

**Declines made waves of that.** A run that credits the revenue and then declines checks that the row exists, as "at least 1". Each waited for all open calls, and kept new promises out meanwhile: the median wait was 2.5 s.
Leaving declines to the markers instead had applies keep quiet half of the time, at 0.5 s. So that check now says what it is for, and a decline's checks do not count as a report.

**What is left.** A late row has no lock. A program that changes one between the two commits sees the take without the order, where in the old order it saw the order without the take. Only declaring nothing avoids both.

## Reports

Each half leaves a marker, and a half now lasts for two turns. Under steady bookings there is always one, so reports would never get through.

| option | verdict |
| --- | --- |
| an advisory lock, which readers and applies take by turns | A reader waits in a lane, and the pass that ends the half may be behind it. A paused relay's `COMMIT PREPARED` needs no lock, so no answer could rest on it |
| cut a batch between readers and applies | Two relays could cut at different places, and one would find more verdicts than it has intents |
| **a row that asks for quiet** | Chosen. While it stands, an apply that would begin a half is busy, and comes back after 20 ms. It ends when a reader has got through, or after a second, and bookings then have as long again |

The oracle then found a snapshot with the revenue ahead of its postings. The markers of all databases had one collection's name, so a fold took two for one row, and wrote only the first.
That had also left a second database's markers to the sweep, for seconds, and was most of why reports starved.

The quiet only bears on time. Writing it showed that [the check itself had a gap](bugs/report-sees-one-half-and-then-another.md).

## The attempt to break it

Four finds, all fixed: [a late write waited for its own promise](bugs/late-write-waits-for-its-own-promise.md), [a snapshot declined on a half](bugs/snapshot-declines-on-a-half.md),
[a follower promised an insert unrehearsed](bugs/follower-promises-an-unrehearsed-insert.md), and [a second `done` rolled back prepared writes](bugs/release-meets-an-apply.md).

These held on real processes: an early delete, put or statement that cascades into a late row, which makes that row early.
These held on reading: a first apply whose participant has yet to commit, since its verdict is held; replays of either apply; an operator's word between the two; a restore between them, since `release_promise` then raises; and a release against a claim.
