# large-result-is-dropped: a mail is parked because the function that it quotes returned too much

**Fixed** for hosted functions. It is what [large-answer-is-dropped](large-answer-is-dropped.md) had left, and was found by a model that read the journal.

**How it showed.** An irreversible function returned a tracking number and a label of 300 KB. The mail that quoted the number was parked.

**Cause.** Each SDK dropped a result of over 256 KiB whole.

**Fix.** An SDK sends an irreversible function's result up to 4 MiB. The gateway that receives it keeps only the quoted parts, before any other use. The paths travel in the call's ticket, so that also holds for an answer that is forwarded, or that comes late through another gateway.

**Rejected.** To leave it to the relay, as for HTTP. An answer with no key is also logged by its ticket, and that report could come first. To cut it in each SDK, which is the same code three times.

**What remains.** A result over 4 MiB, and a SQL statement's over `max_answer`, are still dropped whole.

**Test.** `test_a_quote_finds_its_part_of_a_result_that_is_too_large_to_keep` in `sdk/python/tests/test_lost_results.py`, with and without a key, and its twins in `held.test.ts` and in `client`.

**Cost.** A quoted call's ticket repeats its paths.

**The attempt to break it** quoted results of 300 KB from new Python and TypeScript workers, beside a gateway of 0.5.0 and after `upgrade finish`. Every mail went out.
