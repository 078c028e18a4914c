# deploy-changes-a-committed-call: after a deploy, a committed 500 USD is paid as 500 EUR

**Fixed.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A payout of 500 commits while its function's default currency is USD. A release changes the default, is admitted, and pays 500 EUR, in Python and TypeScript. The fix of default-changes-in-flight covered only a model's fields.

**Cause.** `internal/catalog/normal.go` drops defaults, and only reversible calls log theirs.

**Fix.** The worker that checks a held call's arguments before the commit (F6) now also answers with its defaults, and the seal logs those (F5). A deciding call that leaves something out is asked about too. It works for every caller, also a model or another language.
The gateway takes the answer only if it fits the schema and has the call's placeholders, since anything else would be parked after the commit.

**Rejected.**

- To fill them in at the caller. A default that is made at random would change the call at each run, so a request for approval would be asked for ever.
- To make defaults a part of the contract. That misses a factory, and refuses a default that comes from each machine's environment.

**What remains.** In Python, an argument that cannot be loaded because of its own placeholder keeps its inner defaults open, unless a Python caller has sent them. The default of an argument that was added beside old workers is not logged, or a rollback would strand the call. An approver sees the arguments as they were given. A held call's validators still run again when it is made.

**Test.** `test_each_run_of_an_irreversible_call_gets_the_same_defaults` and `test_a_placeholder_keeps_no_other_default_from_being_logged` in `sdk/python/tests/test_releases.py`, and `sdk/typescript/test/releases.test.ts`. The slow story is `slow/clients/deploy_changes_a_committed_call.py`.

**Cost.** A repair asks the worker again about a call that has defaults, and so cannot stay behind its fence. A deciding call that leaves one out costs a round trip to its worker.

**A mistake on the way.** A deciding call still counted as one that waits for nothing, so it was answered on its stream's reader, which then never read the worker's answer. The test's deciding case hung, and showed it.

**The attempt to break it** gave 31 held functions and their deciding twins odd defaults, in Python and TypeScript, with and without quotes, and compared what each got with 0.5.0. It found [default-is-made-of-a-placeholder](default-is-made-of-a-placeholder.md).
Unset fields, secrets and defaults that are no JSON held. So did workers of 0.5.0 beside new ones, through old, mixed and new gateways, before and after `upgrade finish`.
