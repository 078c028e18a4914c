# An answer that proves nothing is not believed

## The problem

Several bugs had stayed open with a proof that no rule could mend them. Each proof assumed that the same requests are sent, and that every file of 0.3.0 stays valid.
Once we could send other requests or refuse a file, most of the proofs fell. [A 401 before a bare 400](bugs/token-ends-between-two-copies.md), [an unlisted 429](bugs/429-parks-a-keyless-effect.md) and [a lookup with no `Date`](bugs/not-seen-without-a-date.md) needed only that. Two others needed a design.

## A cache

| option | verdict |
| --- | --- |
| a unique parameter in each GET | Built earlier, and taken out. A service may reject it, as Elasticsearch did Kibana's (elastic/kibana#8539). One that routes on the whole target answers 404, which reads as "absent" or "not seen" |
| refuse a file with no `cache_buster` | Safe, but few authors know the answer, and they would write `""` to get on |
| **ask both ways, and believe what both say** | chosen. A found record or call shows that the parameter did no harm, so most loads take one GET. A read takes two until the file says which way is right |

The prototype had two faults. It sent *every* GET twice, so an effect with that method would have been made twice. And its second GET had no permit.
A script showed a third: its store took the query for a part of the key, and had an empty record for any key. So a load counts as found only if it names its key, or has a version.

We weighed taking the second permit afterwards, which needs nothing of the driver. But ten seconds of permits can be out at once, and each would be used twice before the first debt was paid.
So the driver calls back between its requests. That permit is urgent: a delivery of a busy key is handed back if it must wait 250 ms, and would have sent first GETs for ever.

A read whose answer has a timestamp never agrees with itself. It fails after `retry_timeout`, and names the key to set. The lab's stubs have no cache and say so, so the measured workloads send what they did.

## A long run of 401s or 429s

An effect that has left cannot be saved: see [the proof](../docs/conditions.md#what-no-answer-shows). One that has not left can, by waiting.

| option | verdict |
| --- | --- |
| count a request as unsent if 401s had begun before it left | What 0.4.0 did. It is a guess: a renewed token can admit one copy and not the next, and the effect is then made twice. It also did nothing for 429s. Deleted |
| use the pause of a learned rate | That needs the service to take nothing at all. A quota on bookings, beside quotes that work, never pauses it |
| each gateway decides alone | A gateway that has no probe in hand never learns of the end, and each would spend keys of its own |
| exactly one probe | If that effect is bad by itself, as a mail to a full mailbox is, it stops its tool and all commits for a day |
| **a shutout in the log, for each tool, with one more probe whenever it has doubled in length** | chosen. With keys of 24 h that is 7 probes in the first two hours, and then one an hour |

Commits are refused only while an unsent effect is being kept back, and not when a probe is due. Otherwise bad effects would bar the very commit that could show them to be bad.
For the same reason a new effect has a head start on those that have waited.

`relay/shutout_test.go` offers 480 effects over 40 minutes, with keys of 16 minutes, to three gateways. The service then recovers. With shutouts turned off, the guess about 401s was off too.

| the service | committed, off | parked, off | committed, on | parked, on |
| --- | --- | --- | --- | --- |
| 401 for one tool | 480 | 289 | 57 to 63 | 31 |
| 429 for one tool | 480 | 20, and 395 were still owed five minutes after the end | 58 to 72 | 18 to 24 |

The ranges are of 40 runs. Those keys are short, so the first 90 s and the probes of every two minutes count for much.

### What failed

- **Resends filled the window.** Under a learned rate a service has two or three jobs out. Effects that had left held those while they waited for permits, so no unsent effect asked, and up to 344 commits were taken. In a shutout they now wait in the outbox.
- **A probe lost its turn.** Behind 200 bad effects, it waited for a permit until it was handed back, and its turn was gone. Its permit is now urgent.

### What it costs

- Effects that are sent in the first 90 s of a run of 401s now age, where 0.4.0 spared them on its guess. They are parked only if the run outlasts their keys.
- After a recovery, a waiting effect can take a minute to notice. If all that have left are bad, a sound one can wait for as long as the shutout has lasted, and an hour at most.
- A gateway must see two refusals of a tool, 90 s apart. If reads take nearly all permits of a paused service, commits went on for over ten minutes in one run of 25. Hardly any key aged meanwhile.
- A request that is answered costs one atomic load, and a held effect's seal one lookup in a map.

## The attempt to break it

A reader who had not written these rules found four faults, all now fixed.

- [An effect that is a GET](bugs/cache-swallows-an-effect.md) could still be lost to a cache.
- [A 401 outside `retry_statuses` began no shutout, and one bad effect began false ones.](bugs/shutout-misses-or-invents-an-outage.md) The first guess, steady sound traffic, showed nothing: a failed job moves to another gateway, so it takes gaps in the traffic.
- Two answers of "absent" counted as the same though only one had the deleted record's version. A write would then have named version 0, and been parked after its commit.

What held, by reading: no path takes a bare refusal after a sent request for a verdict, an effect that is kept back gets a new key lifetime, and no gateway reports a shutout at level 5.

What is left:

- With reads and a 429 for everything, commits were refused late in 5 of 80 runs (93 to 177 were taken, against 75). At most 12 keys aged, against 31 with 401s. So only the refusal is late.
- Two refusals of a read agree if their statuses do, and the workflow gets the words of the first. Comparing the words would fail every service whose errors quote the request.
- While one tool gets only 429s, [its service's other requests may be slowed](bugs/shutout-leaves-a-low-rate.md). That ends soon after the shutout.
