# One check of an id, and what a submission may be blamed for

Testers found nineteen bugs in submissions and stages, each with a script on real processes. They had three causes. In each, the code listed what it knew to be dangerous and let the rest through.
Nothing here was timed. The costs below are counted from the code.

## An id is new only on evidence

A Submit needed a lookup that reached the outcome horizon. A seal's submissions had a check of their own, which guessed from an id's spelling, believed a lookup of any age, and forgot `first_tried`.
Now `checkID` in `txn/ids.go` answers for both: unknown, submitted, ended or new.

| question | options | choice |
| --- | --- | --- |
| which ids skip their home | none; those whose request says that they are derived | The second. With none, each parent stops while its child's home is down, and [child-of-a-reused-id](bugs/child-of-a-reused-id.md) is back. An SDK of 0.3.0 says nothing, and has those two costs |
| a lookup grows old in a wait | keep every waiting seal up to date; send the seal back | Back, as for any other old fact. It needs no index of the seals at the gate. Only a seal that waits for a yes is [kept up to date](bugs/yes-is-spoiled-by-a-lookup.md) |
| the same under an intent | none, since an intent cannot be sent back | The log marks the ids that end in its seal. Intents were indexed by their children already |
| a second attempt beside an intent | make only its Begin wait; keep its seal and the news of its abort | The second. An attempt that is open already, or that runs out of time, would still have said no. To do both [misled the SDKs](bugs/rerun-times-out-and-then-it-commits.md) |
| what a preview leaves out | the ids that Sluice derives; no id | No id. A worker says what is derived, and must have no say in a preview. The whole request is shown, so a new field is covered unasked |

## Only a service refuses

`Result.REFUSED` is made in over twenty places, and one of them has a service's answer. A new kind for "not sent" would have had to find all the others. So the one place sets `by_service`, and a stage is told of nothing else.

An effect is given up before its stage runs, so that no operator can retry what the stage refunds. So it cannot be parked when the stage turns out not to look, and the stage is parked in its place.
The commit says only whether the run was shown some failed or dropped call. To require each by name would park a stage that asks about the last call of a chain, which is sound.

## A submission is blamed only for what it did

The first plan for dead workers was to count a loss only after a logged Begin. It fails, because a function runs ahead of its Begin's answer. A workflow that kills its worker at once would never be counted, and would kill workers for ever.
So the gateway reports a closed connection, and a submission with a loss goes only to a worker that has just asked. A machine that dies in silence can still cost one attempt of the five, or another if it dies within 100 ms of asking.

A snapshot could have carried its caller's grant in its Begin. That needs three SDKs to change, and it lacks the caller's time-out, by which a stall is judged. The gateway has both attempts on one stream, so it links them.
