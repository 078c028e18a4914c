# caller-approves-itself: without tokens, a workflow's own caller could say yes

**Fixed.** Found by a model that read the manual's defaults.

**How it showed.** A cluster on loopback had no tokens, and a payment that needed approval. The workflow's caller listed the request, approved it, and was paid.

**Cause.** The manual made tokens a condition of approvals, and nothing checked that.

**Fix.** Outside `sluice dev`, a gateway without tokens refuses a new file or declaration with `approval`. A stored one must go on loading, so the gateway also refuses every yes. It takes a no, so that what waits can be ended.

**Test.** `TestNobodyApprovesWithoutATokenOutsideDev`.

**Of the same kind.** Metrics were scraped with a viewer's token, which also reads every call's arguments, and lies in a monitoring system's secrets. The role `monitor` reads only metrics: `TestAMonitorsTokenReadsOnlyMetrics`.
