# A hold that can expire is no promise

Four bugs left a workflow half done, and each had a proof that no rule could mend it:
[a rival takes the seat](bugs/purchase-parked-after-its-hold-expires.md), [the answers are lost](bugs/purchase-parked-with-no-rival.md), [the venue keeps the old hold](bugs/kept-hold-blocks-its-rescue.md), and [no clock counts](bugs/hold-needs-right-clocks.md).
All four proofs assume that the commit comes before the purchase. Yet `decides` was refused beside `hold`, "since a hold brings the no before the commit already".

In a trial, a venue was down for 10 s on a hold of 8 s, and then sold the seat to a rival. With `hold`, the charge stood and the purchase was parked. With the same hold as a plain reversible call, and `decides` on the purchase, the workflow aborted and was refunded.

| option | verdict |
| --- | --- |
| renew holds | [tried twice](holds.md#options). No renewal reaches a venue that is down |
| every purchase decides, silently | It needs a lookup or `remembers_refusals`, promises in each database, and one such call in a workflow. A card's authorization of a week would pay that for nothing |
| refuse every short hold that does not decide | A shipment with two bookings could not be written at all |
| **a short hold must say `decides` or `may_refuse`** | chosen. The file is refused before any effect, and the error names the safe way first |

A hold is short if it lasts less than twice its service's `key_lifetime`. A purchase commits in the first half, and after the second no effect of that service is resent either.
`never_refuses` does not count as the word: Sluice sends no purchase on an expired hold, so it would still be parked.

The replicas needed no change. A deciding purchase's hold is a pending call like any other, which stands with the commit and is undone by the abort. So no undo can follow a sale. A lost answer is settled by a resend under its key, and the venue judges the expiry, so Sluice's clocks do not matter.

**The rescue stays,** although the first plan deleted it. A purchase under `may_refuse` or on a long hold would be parked by any outage that outlasts its hold, where today it is parked only if a rival has come.

**Cost.** Conflicting workflows wait for the purchase's call, as for any [deciding call](deciding-writes.md). The real day's carrier refuses nothing and has no hold, so it is unchanged. Tidewater's example has workflows with two bookings, so neither can decide. Its carrier is a stub that keeps a hold until it is cancelled, and the example now declares two days where it declared an hour.

**Tests.** The four tests that were expected to fail demanded a booking in stories where, by their own proofs, none can be had. They played the state machine with a purchase after the commit, which a file can now ask for only in so many words. They are replaced by tests that demand all or nothing.

**The attempt to break it,** by a reader who had not written it, found nothing. On a real cluster, a purchase that was parked in doubt kept its hold and its charge. `done` and `retry` then committed it with its mail, and giving it up undid both. An abort during the venue's outage waited for the answer, and undid no hold. A hold past half of its lifetime was undone and repaired before any purchase left.
