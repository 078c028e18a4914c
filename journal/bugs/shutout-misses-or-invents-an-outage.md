# shutout-misses-or-invents-an-outage: a run of 401s goes unnoticed, and one bad effect delays sound ones

**Fixed.** Found by a model that read the code.

- With `retry_statuses = [503]`, revoked credentials began no [shutout](../unproven-answers.md#a-long-run-of-401s-or-429s). All 120 workflows committed, and 45 effects were parked.
- One mail always drew a 429. Sound mails came three at a time, every 20 s, and 42 to 62 of 135 waited for over 5 s.

**Causes.** The HTTP driver passed on a status only if it was listed. And a gateway that had sent nothing but the bad mail reported a shutout at each resend, whatever the others' answers were.

**Fix.** The driver passes on any status that shows no sign. A gateway that has lately had an answer keeps nothing back, and one that hears of a shutout's end starts its count again.

**Test.** `TestAShutoutRefusesCommitsAndSparesTheEffectsThatWait/unlisted` and `TestOneBadEffectKeepsNoEffectOfAnotherGatewayWaiting`.
