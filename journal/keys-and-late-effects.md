# The form of a key, and saying why an effect is late

## Keys

A key was the cluster's name and the effect's numbers: 38 characters at first, and more later. Mocks that followed three services' documents rejected it, for want of quotes, a UUID, or a length of at most 32.
A limit of 40 would have passed a trial, and failed in production. The key is now a hash of that name, as a UUID or in 25 characters. Its 122 bits make a collision unlikely below 10^17 keys.

A key must never change while its effect is owed, so the question was where to keep its form.

| option | verdict |
| --- | --- |
| the relay goes by the level in force | Every effect that is owed at the switch would be sent again under another key |
| the relay compares the effect's id with the position of the switch | A relay may get a job before the heartbeat that tells of the switch |
| the orderer marks each effect | Sound, but first sends, undos, rescues and homes would each have to copy the mark |
| **the gateway logs the form with the call** | chosen. All of those copy the payload already |

The first plan was to use the new form from `upgrade finish`. But a gateway of level 3 that was cut off serves for a moment afterwards, and would resend such a call under its old name.
So an upgraded cluster changes at its next `config apply`, whose version no old gateway loads. An operator's retry takes the present `key_format`, or an effect that was parked for its key could never go out.

**A replaced test.** `TestACopyOfADiskSharesNoKeyWithItsOriginal` cut the position off each key, and compared the rest. With hashes it still passed, and no longer tested anything.
It now reads each copy's effect from the log, checks that this gives the key that was sent, and compares the two keys at one position.

## A failure that the service has saved

Stripe replays a 500 under its key. One charge was resent 22 times in 55 s, its workflow got no answer, and nothing was parked. It is now parked at the first answer.
The customer's next charge still waits for the operator, as it does behind any call in doubt. Stripe's header is the default of the sign `in_doubt`, since no other service sends it.
Headers are copied only for a status outside 2xx, so a success costs no more than before.

## Why an effect is late

No command mentioned a 401 or a 429.

| question | answer | not chosen |
| --- | --- | --- |
| How does a service's last error reach the operator? | In a heartbeat, at most once a second. Replicas keep it in memory | The gateway that is asked may not be the one that fails. Reports alone would miss reads |
| Where are an effect's tries? | In its row, as of the last hand-back | To log each failure would add a command for each, just when a service is down |
| How are a workflow's effects found? | Their ids follow its epoch. Calls and undos are sought among 1,000 jobs and 1,000 postponed effects | An index by workflow would cost every commit a row. So an undo that has not been tried yet is not listed |

`sluice resolve` with a filter could retry a doubt that was parked after its operator had asked the service. So it needs the digest of the list that the operator saw, unless all were refused.

## A file from version control

`config apply` refused any file that was not a copy from `sluice config`, and blamed the latest version, which was often a worker's declaration. It now takes such a file if no operator has changed the text.
To take it always would let a stale checkout undo a colleague's change, so from the second change on it still needs `--replaces`. The error now names the operator's version.

## MCP's error codes

The library takes -32003 and -32004 for its own, and replaces the server's error with "connection closed". So no test of the error can tell them apart, and the driver now reads errors from its own recording of the answer.
A header also keeps every digit of its number now. One above 2^63 used to overflow, and its call was parked.

## The attempt to break it

Four runs on real processes had 2,983 commits and 12,608 effects. The mocks dropped a tenth of their answers to keyed requests, and each run had six or seven kills or pauses.
No effect reached a mock under two keys, and none took effect twice. In the first two runs, every committed effect arrived or was parked. The other two ended with effects behind parked ones.

| the run also had | and |
| --- | --- |
| a home | one effect with no key was parked in doubt after a kill |
| a home, and a rolling upgrade from 0.2.0 with a backlog | 2,690 effects had names, 1,818 had UUIDs, and nothing was parked |
| a home, and another `key_format` | `apply` refused it. With `--park-unroutable`, no effect that was listed as refused had been made. `resolve --state refused retry` sent those, and a wrong `--listed` was refused |
| a restore | the parked undo of an open workflow showed a key that was never sent, since the lost history had undone that call under another. docs/operations.md now says so |

A forced change parks in doubt the effects that have only met 429s. Even to write out the default `key_format` counts as a change.
