# The Python SDK stops guessing

[sdk-contract](sdk-contract.md) has the rules and why they were chosen. This is what building them in Python showed.

## The problem

The SDK inferred four things that Python does not reveal.

| it guessed | with | and was wrong in |
| --- | --- | --- |
| whose code is running | a context variable, a task factory, and a wrapper on `ThreadPoolExecutor.submit` | [unbound-job](bugs/unbound-job.md), [lost-race](bugs/lost-race.md), [timeout-around-a-nested-job](bugs/timeout-around-a-nested-job.md) |
| which object became which write | snapshots of every record, and `__setattr__` patched into the user's classes | [equal-assignment-is-unseen](bugs/equal-assignment-is-unseen.md), [set-rewrites-an-untouched-member](bugs/set-rewrites-an-untouched-member.md) |
| what a step depends on | a walk of its closures and globals, of up to 500 objects | [step-picks-from-afar](bugs/step-picks-from-afar.md) |
| whether an input is the same | a pickle-like fingerprint of two parses | [input-differs-between-workers](bugs/input-differs-between-workers.md) |

Each fix widened a guess, and the next program went round it. The walk also took 70% of a worker's profile on Tidewater.

## What was built

A `tx` wraps a **frame**: one call of one function, with what that has been told and has read. A **layer** has the effects of something that
happens whole. A transactional function, `tx.all` and an agent are one mechanism, a **scope**: it borrows the caller's `tx`, takes a turn, and
gives out new frames over one new layer. A step's key has one running sum of digests in place of groups, marks and followers.

Seventeen modules went, with 2,815 lines. The SDK without its adapters fell from 9,335 lines to about 8,000. The design had estimated 4,100 out and 900 in.
Its prototype had no history, paging, typed overloads, bytes, configured stubs, tries, branches or level 3, and left the checks of values to Pydantic.

## CPU

Milliseconds of a worker's CPU for each workflow, old and new in turn. Everything shared three cores, against the gateway of 0.2.0.

| load | before | after |
| --- | --- | --- |
| `sluice bench workloads/tidewater.toml --sdk python --scale 0.02 --for 20s`, seeds 1 to 3, no violations | 19.9, 17.6, 18.6 | 8.7, 8.3, 6.9 |
| three functions over records, a call and four declared steps, 20 workflows at once | 3.97, 3.19, 3.45 | 2.29, 2.79, 2.41 |

So Tidewater lost 58%, and **the aim of two thirds was missed.** At 60 workflows a second little is batched, and the runtime itself took 14 to 20 ms
for each, against 3.7 at a quarter of full scale. The prototype had measured 21.4 and 7.7 ms with only the walk removed, so the walk is nearly all of the gain.
On the second load the prototype took 1.5 to 1.8 ms. The difference is mostly that this SDK loads each value back before it trusts its JSON, which is a seventh of the profile, and notes steps for the history.

A second profile of Tidewater, at 8.4 ms on a busy machine, is flat: no function of the SDK has over 1.5% to itself. A workflow wakes its event loop 29 times, mostly for its own pauses.
One waste was plain. A pure step's input was walked twice for the names of its classes, even if it was plain JSON, which was 7% of the profile.
Without that walk, `encode_input` takes 0.65 to 0.75 µs for `None`, against 2.8 to 4.2, and 93 to 98 µs for twenty messages, against 159 to 197.
At twenty calls for each workflow that is about 0.06 ms, or under 1%, since a profiler inflates small calls. It was not timed on Tidewater, whose runs differ by more. The aim is still missed.

## Where the prototype was wrong

These were found by reading it, and each has a test.

- **Two branches of `tx.all` could lose an update.** It kept the last reading of a record in the layer, which branches share. A read 10 through a getter, and so did B. A's setter wrote 9,
  which became the last reading, so B's 9 passed. Readings now belong to frames, and a branch's join its caller's only when all have ended, the latest winning.
- **A write that was sent ahead could outlive its caller's error.** A nested function wrote, made a read of that collection, and returned. Its caller was not marked, raised, and was caught.
- **A function that raised left its pending read to fail the commit, or not, by timing.** The commit now waits for such an answer.
- **A pure step was keyed by its place,** so one more item at the front of a `tx.all` paid for all the others again. Only the place of a step that is not pure counts now.
  So does that of a question: two branches that ask the same words in another order would get each other's answers.
- **`update` could write the old value.** If a validator reads a field's old name first, `stored | members` loads as the old value. The members are now laid over what the type has made of the record, and must read back.

## Choices

| question | chosen | rejected |
| --- | --- | --- |
| a change beside a pending read | refused | the prototype allowed it, and a step's key then depends on when the answer came |
| `pause` and `submit` with an `AsyncTx` | awaited | as before. But `await tx.pause(q)` would then fail only after the answer, days later. A forgotten `await` fails at once |
| a step that changes its argument | a `TypeError` | allowing it, since it is a copy. A chat loop that appends its reply would silently lose that after the upgrade |
| a step that fails | is not counted or heard | hearing it. A retry's result would not be found after a pause, and the person would be asked about a new draft |
| unset fields of a step's result | kept, as for arguments | whole values. A patch that a model has made would erase every field that it left out |
| a field's one name in arguments | its own, as the published schema has it. An alias is refused, by a second parse with `extra="forbid"` | the alias. That changes each such function's contract, and logged calls could not be undone. This replaced 211 lines |
| a list of models that a validator rearranges | refused, if its items have unset fields | matching items by content, which is a guess |
| `expect` on `put` | only after the function's own change, when it cannot be dropped anyway. The put is then sent at once | keeping it back too. A later read in the function would see a document that nobody had checked |
| `app.run` or `start` inside a workflow | at first it committed on its own. It is now refused on the function's own stack: see [below](#the-attempt-to-break-it) | a context variable only to refuse it. That is the same guess, and refuses a long-lived task that a workflow happened to start |

**Bytes.** Pydantic spells bytes as UTF-8, and an outer `TypeAdapter` cannot overrule a model. Its own `"base64"` is the URL-safe alphabet, which Go does not read. Decoding
after validation would show base64 to validators and `max_length`. So the type's JSON Schema says where bytes are, and they are converted there on the way in and out.
A place that may hold bytes or a string is refused at the declaration. So are secrets, iterators and excluded required fields in a result.
A result that is too large, or holds a NaN, is still found only after the effect, and its undo is then given the rest.

**Fit.** `extra="forbid"` also rejects what a model with `extra="allow"` keeps, and a union reports the members of every class that did not match. So a reported name counts only if the loaded value has it less often than the JSON.

## Wrong guesses

- That any failed write may end its workflow. A shared scenario catches a single write that is too large, and rightly, since nothing of that function stands.
- That the list of unset fields needs no look at values. A field that only the worker's validator derives then stayed unset, and `exclude_unset` dropped it.
- That a set is rearranged only by a validator. Its JSON is sorted, so another default reorders it. Only entries that name fields are checked.

## Checked besides the tests

963 random programs of nested functions, `tx.all`, caught errors, writes, searches and an `add` were compared with a serial model. 860 committed what it gives, and the rest aborted and left nothing.
The tests of the rules, steps, values and bytes also passed against a cluster of 0.2.0.

## Tests that were replaced

Each pinned a promise that the contract withdraws. The new cases are named for their bugs.

| old | now |
| --- | --- |
| `test_tasks.py`, `test_races.py`, two tests of `gather` in `test_mistakes.py`, and `py_functions.py`'s tasks, pools and time-outs | `test_tx.py`. What committed through `bind`, `to_thread` or an awaited task is now refused |
| `test_records.py`, `test_shared_records.py`, `record_tools.py` and `py_records.py`: changes in place, and writing back by aliases | `test_records.py`, `record_tools.py` and `test_values.py`. An append to a list with unknown members, and a write beside a field's old name, are now refused |
| `test_steps.py`, `py_steps.py`, and the shared objects and fingerprints of `test_value_meaning.py` and `test_durable.py` | `test_steps.py`. An input whose type makes a part anew is now accepted |
| `test_value_meaning.py`: aliases in arguments, rearranged lists, and the list of a build before 0.2.0 | the first two are tested as refusals |
| `test_app_mistakes.py` | `test_tx.py`, `test_steps.py`, `test_durable.py`, `test_upgrade.py` and the adapters' tests |
| an exception fails a submission | `test_tries.py` |
| `withdrawn_setting.py`: a statement beside a function is an error | the run is repaired, and the two take turns |
| the runner's step in the background | Python refuses it before it begins, so the runner itself says that it is thinking. At first it did not wait for that thread, and one sale committed before the thread had touched its `tx` |
| the history's scenario has a step's bare input | it also takes `{"input": ...}`. A declared step shows its arguments' names, by which secrets are hidden |

### A second reader's verdict

| change | verdict |
| --- | --- |
| the history's `{"input": ...}` | looser, since any language could show either spelling. Each now has exactly one |
| the runner's step in the background | as strict about the outcome, but in Python it now shows only that another thread is refused. `forgotten_await_of_a_step` has the return with a step unfinished |
| `withdrawn_setting.py` | as strict: exactly one repair, and 39, which has both the write and the statement |
| the four cases that are now refused | each asserts its own error |
| the outside check's workers | no easier. A step's key now has `result` too, but that follows from `given`. `discard` and then `set` is still one blind `put`. Functions side by side now take turns, which is the rule, and their calls of tools still overlap |
| the bench's worker | no easier. Its one change is `pure=True` on a step whose name has the run's number, so no run reuses it |

## The attempt to break it

Somebody who wrote none of it ran ordinary programs from the guides. Each fix has a test that fails without it.

| program | what happened | now |
| --- | --- | --- |
| `app.run(lambda tx: charge(tx))` in a helper of a workflow, as the error for a missing `tx` suggests | **a repair charged twice** | refused |
| `update(tx, key, address={**old.model_dump(), "city": "Oslo"})`, where `zip_code` has an alias; or a misspelt member | **the field was erased**, where `set` refuses | refused |
| `update(tx, key, due=0)`, where a validator derives an indexed `status` | **`find(status="open")` returned the paid invoice.** A computed total stayed stale in the JSON, and a validator that sorts two members lost one | members that the type changes are written too |
| `update` to another class of a union, with a `default_factory` | each read made the default anew | it is stored |
| `asyncio.timeout` around a slow call of a submitted workflow | parked at its first try, unlike in Go and TypeScript | it costs a try |
| a booking returns a NaN, a label of 400 kB, or bytes with a serializer and no validator | its undo was parked | the undo is given the rest |
| a booking returns a `bytearray` or a `memoryview` as `bytes` | the same | carried |
| bytes with a serializer outside a model, or one that wraps | the same, at every call | refused at the declaration |

**Nesting needs no guess.** A `tx` already knows its task or thread. While its function runs, whatever else runs there is beneath it on the stack.
Nothing is inherited, so a pool's task is never refused. The price is that `gather(child.start_async())` is not refused either, and commits on its own.
Allowing a nested workflow that has an id was rejected: that is the usual way to start a child elsewhere, and its mail would go for an aborted order.

**The undo of a lost result** had three options.

| option | why not |
| --- | --- |
| the undo's worker runs the call again under its key, for the real result | it needs a key, and after the key's lifetime it would book again and cancel only the second |
| the calling worker keeps the result in memory | the undo may run in any worker, and this one may die |
| send the rest, with a mark for each lost part, as TypeScript does | chosen |

A mark has a blank, such as `""`, so that Pydantic can load the result around it. The blank is then replaced by an object whose use parks the undo, even if that catches the error.
Python cannot see `is None`, or that the object is only stored. If the type refuses the blank, derives another field from it, or loads as another class, the undo is parked as before.
So is that of a result which does not fit its hint. Bytes with no hint still reach an undo as their base64.

**What held.** Two workers ran random async programs on six hot records: functions and `tx.all` three deep, caught errors, time limits of 3 to 500 ms, plain functions on threads, questions,
approvals, an `add` before an `update`, and two branches for every third. Each program stored the list of what it believed it had done. That was compared with its caller's result, the records, and a service's own log.

| cluster | workflows | committed | charges that stand, and undone | answers, yeses | differences |
| --- | --- | --- | --- | --- | --- |
| `sluice dev` | 567 | 365 | 100, 124 | 51, 26 | 0 |
| three nodes of 0.2.0, each killed and upgraded, then `upgrade finish`, a pause and a kill. Workers were killed three times and paused twice | 1,819 | 1,148 | 305, 408 | 147, 79 | 0 |

The rest raised or timed out on purpose, and left nothing. No input or argument lost its unset fields, and no question got another's answer.
A first run of the second row gave no verdict, since the check itself returned more than a result may hold.
The first programs of 0.2.0's README, tutorial and three guides each failed at once with the new line. Its program for a plain `Client` ran unchanged.
