# why-misses-an-effect-with-two-homes: `sluice why` left out an unsent mail

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** With two homes, 5 of 12 workflows were listed with their write and without their mail.

**Cause.** The search of a commit's effects stopped at the first row of another workflow. The proxy of its own write names no workflow.

**Fix.** The search passes over proxies.

**Test.** `TestAllThatACommitOwesIsListedWhicheverHomesHaveIt`.
