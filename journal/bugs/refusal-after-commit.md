# refusal-after-commit

## How it showed

A workflow charged a card, and sent a mail, wrote a record or called a function. The service refused that after the commit. The caller had been told `COMMITTED`, and the charge stood.
A second workflow could commit on a value that the store never took. All of this was the default, and Tidewater's own example had it for `book` and `email`.

## Cause

A tool that said nothing was taken never to refuse. Only `sluice tools check` knew better, and it counted that as no mistake. A hosted function had no safe choice at all.

## Fix

A tool or a function that changes something must say how it can be refused, how it deduplicates and what it touches (`catalog/stated.go`). One error names all that is missing, and the safe choices.

- That is asked of a new cluster's first file, of each file that is applied, and of each function that is new or has a new contract, from level 3. `Parse` does not ask, so what is stored still loads.
- Below level 3 a file with a new key is refused, since an old gateway would stop on it.
- A function can decide. Its declaration has the tier `deciding` and not a flag, so that an old gateway refuses it, and does not run it after the commit.
- A service's `never_refuses` covers its buffered writes, as it did. It was not widened to irreversible tools, which would have put a word in the mouth of every existing file.
- Tidewater's booking takes a hold, and its mail service takes every mail. The lab drops the hold only for a carrier that rejects nothing.
  The LangGraph example says `may_refuse`, because an SMTP server can refuse an address and cannot be asked first.

`may_refuse` keeps the old ordering and parking, for a store that cannot decide and for a second call that can be refused and takes no hold. No runtime can do better there:
an execution in which the second service accepts and one in which it refuses are the same until the first service has acted.

## Tests

- The four `TestKnownLimit…` cases in `internal/node/known_limits_test.go` that end in `ChargeStanding` or `NeverTakes`, and `store_refusal_half_applies.py`, were ported.
  Each first checks that the silent form is refused with an error that names the safe choice. It then takes that choice, has the service refuse, and checks the exact effects. A refused set-up no longer counts as a pass.
- `TestWhatIsAppliedOrDeclaredMustBeStated`, and the scenarios `a-function-decides` and `a-decision-outlives-its-worker` in all three SDKs. The simulator now draws functions that decide.
- `TestWhatThePreviousReleaseStoredGoesOnWorking` upgrades a cluster that runs 1ecd375's own example.

Existing tests that changed: fixtures gained their statements, mostly the weakest ones (`may_refuse`, `resources = []`), which leave their behaviour as it was.
`TestExampleListsItsTools` and `TestTheUsualCallsHaveAShortcut` no longer expect the example's booking to be blind, since it has a hold. An SMTP service's `dedupe = "key"` is now a wrong value and not an unknown key.

## Cost

Most files, and every function that changes something, need a few more words before they are applied again. A draft from `sluice tools import` is no longer accepted as it is.
Adding `resources` changes a tool's terms, so that edit waits until nothing is owed through the tool. The example's booking takes one more request, for its hold.
A configuration that an older release stored keeps the bug until it is replaced.

## The attempt to break it

Four ways were found, by tests, to have a silent tool accepted: a credit that has a `min`, a retired hold that a live tool still calls, a function that is declared `bufferable` through the API,
and a file's tool on a function's service. All four are now refused (`internal/catalog/stated_test.go`). `TestAFunctionDecidesHoweverItsWorkflowRuns` runs a deciding Go function directly and submitted, with an approval and a pause, and found nothing.
Nor did submitted workflows in Python and TypeScript, which were run by hand with and without an approval.
The examples' and the lab's words were read against the stubs, and are true. The ported cases take the safe choice and are stricter than they were. The two cases of a hold that expires no longer pass on a refused set-up or a failed call.

## Who found it

It was known before 1ecd375, and a reviewer of the known limits reproduced it there.
