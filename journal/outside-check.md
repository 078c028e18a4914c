# The outside check

[The check](../internal/lab/outside/README.md) holds what clients and services saw against [the 81 frozen promises](../internal/lab/outside/promises.md).
*Held* means that no rule found a violation in the runs that were made.

## At 1ecd375, before the fixes

60 promises held, 15 were broken, and 6 were not checked: B4, D30, D35, D36, D45 and D57. Reviews of the code then showed many of those that had held to be broken too, in cases that the check did not make.

| broken | the rules that it broke |
| --- | --- |
| B1 | an outage that outlasts a hold leaves nothing half-done |
| B2 | an outage that outlasts a hold leaves nothing half-done |
| B8 | a repair ends; a workflow that is approved is not starved |
| B11 | an outage that outlasts a hold leaves nothing half-done |
| B14 | a repaired step does not keep a stale global |
| R1 | a fault gives no final error; a live workflow is not ended for good as idle; a declared tool is known to every gateway |
| R3 | an answer that is accepted is used |
| D28 | a live workflow is not ended for good as idle; a workflow that waits for a service is not idle |
| D29 | a repair ends |
| D38 | a submitted workflow that declines ends |
| D40 | a workflow that waits for a service is not idle; a submitted workflow fails only for a stated cause |
| D41 | an answer that is accepted is used |
| D43 | a repaired step does not keep a stale global |
| D48 | a declared tool is known to every gateway |
| D49 | a recovered home needs only a resend |
