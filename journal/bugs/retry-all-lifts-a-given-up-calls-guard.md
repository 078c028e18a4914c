# retry-all-lifts-a-given-up-calls-guard: `retry-all` let a workflow charge again while its first charge may have stood

**Fixed.** A model that tested the operator's tools from outside saw it in the code, and a test reproduced it.

**How it showed.** A refund is given up, so its workflow is parked and kept from that service. `sluice submissions retry-all`, which the guide prescribes after a restore, lifted that guard unseen.

**Cause.** The command sent the same request as `retry ID`, which is the operator's word that the call is undone.

**Fix.** The request says that it is one of many, and then leaves the guard. The workflow runs, and is parked again if it calls that service.

**Test.** `TestARetryOfAllDoesNotSayThatAGivenUpCallIsUndone`.

**The attempt to break it,** by a model that had not written it. A directly run id kept its guard until retry ID. But retry-all lifts the guard of an unread refusal: retry-all-drops-an-unread-refusal.
