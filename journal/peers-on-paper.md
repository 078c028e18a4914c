# DBOS, Restate and Temporal on paper

[The comparison](../docs/comparison.md) has what a user needs in order to choose. This entry has the rest of what we read in January 2027, and its sources. ✔ marks what we ran.

## Further features

| | Sluice | DBOS | Restate | Temporal |
| --- | --- | --- | --- | --- |
| **With a lock for each record** | none is needed. A stale workflow is repaired ✔ | with queues as locks, nothing was lost, and 28% of workflows failed ✔ | with virtual objects as locks, nothing was lost, and 26 to 30% failed ✔ | by hand |
| **Waiting for a person** | approval of the exact effects, or a question ✔ | messages to a workflow | durable promises | signals |
| **Schedules** | cron, in the configuration ✔. No backfill | cron, managed at run time, with backfill | by hand, from a recipe | calendars and intervals, with backfill and overlap policies |
| **Children** | submitted with the parent's commit, and joined by a later stage ✔. Cancelling does not cascade | started or enqueued, and awaited | calls to other handlers | child workflows |
| **State that it keeps for you** | collections of records, with indexes and searches ✔ | your own database | keys and values, for each virtual object | a workflow's own variables |
| **Agent frameworks** | Pydantic AI, OpenAI Agents, LangChain, Vercel AI, and any MCP client ✔ | Pydantic AI and OpenAI Agents, among others | Pydantic AI, OpenAI Agents, Vercel AI and Google ADK, among others | Pydantic AI and OpenAI Agents, among others |

## Throughput

[Performance](../docs/performance.md#beside-its-peers) compares Sluice, DBOS and Restate on one workload.
We wrote the peers' workflows from their guides, and an expert might do better. Neither lost or doubled a payment, a booking or a mail, so both did what they promise.
Their locks were exclusive and lasted for a workflow's ten seconds of model calls, on an overloaded machine. [peers/README.md](../peers/README.md) lists what favours each side.

The makers publish these figures. We have not repeated them, and their workloads differ from ours and from each other's.

| system | published figure | on |
| --- | --- | --- |
| DBOS | [20,000 workflows a second](https://docs.dbos.dev/production/checklist), and over a million when sharded | one PostgreSQL server with 16 vCPUs, for the first figure |
| Restate 1.2 | about 94,000 actions, or 8,600 nine-step workflows, a second. We read only others' quotations of [its figures](https://restate.dev/blog/the-anatomy-of-a-durable-execution-stack-from-first-principles) | three replicated nodes |
| Temporal Cloud | [500 actions a second](https://docs.temporal.io/cloud/limits), which is a default quota that grows with use, and not a benchmark | one namespace |

## Sources

- DBOS: [architecture](https://docs.dbos.dev/architecture), [recovery](https://docs.dbos.dev/production/workflow-recovery), [concurrent executions](https://docs.dbos.dev/explanations/concurrent-executions), [transactions](https://docs.dbos.dev/golang/tutorials/transaction-tutorial), [upgrades](https://docs.dbos.dev/python/tutorials/upgrading-workflows), [queues](https://docs.dbos.dev/python/tutorials/queue-tutorial), [schedules](https://docs.dbos.dev/python/tutorials/scheduled-workflows).
- Restate: [services](https://docs.restate.dev/concepts/services), [actions](https://docs.restate.dev/foundations/actions), [sagas](https://docs.restate.dev/guides/sagas/), [clusters](https://docs.restate.dev/deploy/server/cluster/deployment), [agent SDKs](https://docs.restate.dev/ai/sdk-integrations/pydantic-ai), [versioning](https://docs.restate.dev/services/versioning), [flow control](https://docs.restate.dev/services/flow-control), [recipes](https://docs.restate.dev/guides).
- Temporal: [activities](https://docs.temporal.io/activities), [persistence](https://docs.temporal.io/temporal-service/persistence), [versioning](https://docs.temporal.io/develop/python/workflows/versioning), [priority and fairness](https://docs.temporal.io/develop/task-queue-priority-fairness), [schedules](https://docs.temporal.io/schedule), and [Pydantic AI's account of it](https://ai.pydantic.dev/temporal).
