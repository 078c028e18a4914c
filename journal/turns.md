# Priorities, keys and concurrency

## The problem

Submissions of one name were granted by due time alone. So a customer's urgent booking waited for every row of another customer's import. Between names, each entry of the log started at another one and emptied it,
so a name's share depended on its neighbours in the alphabet.

## Whose turn it is

Every replica must choose the same row, and one may have just restarted. So the order must follow from stored rows.

| option | why not |
| --- | --- |
| a ring of keys with a cursor | the ring is one more table, with a write for each key that comes or goes. Rows that are not yet due need a second structure |
| a virtual start time for each row, given when it is submitted | a row that waits for its next try has no right tag, and a key's tags run ahead while it is at its limit |
| a tree for each key | some hundred bytes for each key, and a key may have one row |
| **one tree by (key, priority, due), and one of the groups' heads** | chosen |

A head's place is the later of its due time and its group's last grant, which is stamped on it when the row before it is granted. One comparison then says both "is anything due" and "whose turn is it".
A key at its limit is dropped from the heads when it is met, and put back when a grant ends. That changes no row, so replicas may differ in it.

If a stamped head is cancelled, the row behind it has no stamp, and its key gets one extra turn. That seemed cheaper than moving stamps about.

**Priorities are drawn by lot,** from a hash of the log's position. A wheel of 21 places would be exact, but needs a stored cursor. And two pools of workers that turn one wheel could fall into step with it.

**The design had turns within a name. That is not enough.** An import and a booking are usually two names on the same workers, and a priority that counts only among bookings does nothing there. So the heads of all names compete for each grant.

**Workflows with no key share one.** If each were its own, a keyless import would be 100,000 keys, and each would have its turn before the newcomer.

**The bound of 100,000 rows for a key spares children.** Otherwise a full key whose workflows each submit the next stage could never commit one.
