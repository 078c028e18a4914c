# hold-needs-right-clocks: a purchase leaves on a hold that expired while no clock counted

**Closed** by [letting the purchase decide](../short-holds.md). What follows is still true of a purchase that says `may_refuse`. Found by a model that read the documents.

**How it shows.** The log has no leader for a hold's lifetime, and most replicas' clocks are put back by as much. The hold seems young, and its purchase is sent.

**Cause.** It is what [an earlier fix](hold-aged-by-another-logs-time.md) left. If all machines lose power, nothing in the cluster tells that history from a quick restart.

| option, on paper | why not |
| --- | --- |
| take every hold for expired after an election | each owed purchase would wait until its hold had run out, so any failover could lose seats |
| go by the gateways' monotonic clocks | they lose power too |
| go by the venue's `Date` | that needs an answer from after the gap, and no request is known to be harmless |

**Test.** `TestAPurchaseThatDecidesOutlastsItsHold`, and `TestEachStatementIsAskedFor`.
