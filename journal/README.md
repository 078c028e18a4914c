# Journal

One file for each decision: the problem, the options, their numbers, and what failed. "The starting
design" is the plan from before any code, with predictions from a model and a prototype. Where a
measurement or a counter-example overturned it, the entry says so.

Entries keep the words of their time. [words](words.md) translates them. The developers, testers and readers in them were language models.

## The twenty decisions that shaped Sluice

| | |
| --- | --- |
| [frontiers-and-sealing](frontiers-and-sealing.md) | A workflow runs freely, and is ordered once, when it seals what it read and will change |
| [race](race.md) | Of six rules for ordering, raced on a real cluster, the one that stayed |
| [repair](repair.md) | A stale workflow is repaired from its transcript, and does not ask its model again |
| [one-log](one-log.md) | One log orders everything, since workflows have no affinity by which to shard |
| [homes](homes.md) | The outbox and the outcomes can move to groups that follow that log |
| [leases](leases.md) | Leases run on a clock that stops without a leader |
| [exactly-once](exactly-once.md) | An effect is delivered once by a key, a version or a lookup, and is otherwise parked |
| [deciding-writes](deciding-writes.md) | A database that can refuse has the last word on a commit |
| [folded-lane](folded-lane.md) | Its intents go through one lane, in batches that write each row once |
| [several-databases](several-databases.md) | Two databases commit in two phases, and the last one decides |
| [batches-in-a-line](batches-in-a-line.md) | Several batches are in flight, and commit in order |
| [prepared-promises](prepared-promises.md) | Beside a carrier that may refuse, a database promises first: by a prepared transaction, or by late writes |
| [proving-a-history](proving-a-history.md) | After a failover a database must prove that it has what the log has confirmed |
| [observed-tables](observed-tables.md) | PostgreSQL reports which tables a statement used, so Sluice does not guess from SQL |
| [chains](chains.md) | A popular row may chain its overwrites, behind a fence, and only if its collection says so |
| [durable-workflows](durable-workflows.md) | A workflow can be submitted by name, and outlives its worker |
| [starting-work](starting-work.md) | One rule says when submitted work starts, so a backlog costs nothing |
| [sick-nodes](sick-nodes.md) | A node is sick only beside others that could do its job |
| [outpaced-leader](outpaced-leader.md) | A full leader hands over only to a follower that applies the same log much sooner |
| [one-level-back](one-level-back.md) | A release knows one earlier level, and older data goes by way of a named release |
| [simulator](simulator.md) | The real code runs in a deterministic simulator, under an independent checker |

## The rest, by subject

| the main job | |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | the main job's wait by part, beside its limit, and what the machine does meanwhile |
| [two-databases-apart](two-databases-apart.md) | the main job on separate machines, before and after the rebuild |
| [peak-day](peak-day.md) | 6,000 a second on separate machines, which one lane did not hold |
| [closing-runs](closing-runs.md) | The last runs on one machine: no violation, `real-day.toml` misses its p99, and a quarter of `growth.toml` did not hold. |
| [lean-seals](lean-seals.md) | what a seal and its verdict cost the applying thread; why there is no second path, and why every hint is kept; what was quadratic in a lane's window |
| [lean-submissions](lean-submissions.md) | what submissions, steps, outcomes and checkpoints cost the applying thread; why a live leader is slower than a replay; why none of it moved to another thread |
| [fewer-collections](fewer-collections.md) | why marking grew with the square of a gateway's load; what has not slowed Tidewater's day |
| [gateway-calls](gateway-calls.md) | writes to tables that an SDK answers itself; what else a call costs, and which savings would delay it |
| [popular-row](popular-row.md) | where a crowded row's turn goes, and two ways to shorten it |
| [open-batches](open-batches.md) | how the rest of the lane left that turn, and a decline that stopped the row |
| [a-rows-turn](a-rows-turn.md) | every millisecond of that turn outside the lane; adds that wait for a model; the log's hops |
| [overfull-lanes](overfull-lanes.md) | an overfull lane stays closed, and steers its queue by its calls |
| [full-queues](full-queues.md) | a record or a lane calls back those that it could not take, and a slow lane takes less |
| [tables-with-triggers](tables-with-triggers.md) | the stepper runs against a forecast; a trigger that only logs can fold; loads leave together |
| [nearest-relay](nearest-relay.md) | why a lane moves to the gateway with the shortest round trips to its databases |
| [a-lane-on-long-links](a-lane-on-long-links.md) | open followers, a guard in place of a read, and listening to standbys |
| [live-thread](live-thread.md) | the applying thread of a live leader at 12,000 a second; why it is slower than a replay; the loop behind a full lane; a model that offers any rate |
| [popular-rows-apart](popular-rows-apart.md) | a popular row on slow links: tickets, what stopped a chain, the adds that wait for a model, and why the default cannot keep up |
| [steady-start](steady-start.md) | waves in an overload; why no law for starts keeps the queue short; first seals wait while the leader lags; the backlog of an outage |

| ordering and validation | |
| --- | --- |
| [hand-over](hand-over.md) | why the hot record fell off a cliff, and its ceiling |
| [scarcity](scarcity.md) | why a record that sold out took the cluster down; escrow; accounts that run dry |
| [deadlocks](deadlocks.md) | why a retry keeps its age, and queues for what it lost; taking turns on an account; a seed that is still late |
| [accounts](accounts.md) | exact balances while entries are always pending, and other programs make entries too |
| [declines](declines.md) | validating a workflow that ends itself |
| [declines](declines.md), [failed-reads](failed-reads.md), [undo-traces](undo-traces.md) | three rules in place of asking opaque services again |
| [reports](reports.md) | snapshots, and why a claim on a whole table is followed by a rest |
| [names](names.md) | keyed hashes for calls, answers and inputs, and the order of a repair's undos |
| [queued-reads](queued-reads.md) | waiting before a model thinks, against repair and against a mutex |
| [cliffs](cliffs.md) | random traffic, and what it found about accounts that run dry |
| [embedded-store](embedded-store.md), [search](search.md) | records that the orderer keeps, and the same code on PostgreSQL; a search is validated by making it again |
| [unchanged-since-the-snapshot](unchanged-since-the-snapshot.md) | a write in a database is judged by what its snapshot read, and not by its text |
| [all-that-a-run-is-told](all-that-a-run-is-told.md) | failures that are validated, undos that cannot be told apart, and writes after a snapshot |
| [blind-writes](blind-writes.md) | a put or an unbounded add commits before its record is loaded |
| [models](models.md) | Spin models of the protocol, the errors that they confirm, and a design for blind writes |
| [approval](approval.md), [attended-approvals](attended-approvals.md) | waiting for a person |
| [approval-thresholds](approval-thresholds.md) | how approval gets a condition that no worker can dodge, and a role |
| [same-value](same-value.md) | one definition of equal JSON, and where a rounded number is still believed |

| PostgreSQL | |
| --- | --- |
| [reads-outlast-writes](reads-outlast-writes.md) | what a commit over several databases has only read stays locked until its last write has appeared |
| [postgres-sessions](postgres-sessions.md) | a session left on a standby, a cancelled wait for one, and the names of statements |
| [database-failover](database-failover.md) | following a promotion from a frozen primary; libpq's parameters; poolers in transaction mode |
| [lost-commits](lost-commits.md) | naming and replaying what an asynchronous standby has lost |
| [old-primaries](old-primaries.md) | why the log keeps each database's newest timeline |
| [asking-standbys](asking-standbys.md) | why PostgreSQL's synchronous replication cannot stand in for asking each host, and what the asking costs |
| [what-a-database-has](what-a-database-has.md) | dropped tables and lost commits; naming a loss beyond the tail |
| [renamed-databases](renamed-databases.md) | which service answers for a history whose name has left the configuration |
| [one-path-to-a-table](one-path-to-a-table.md) | why a statement outside the lane may not use a collection's table |
| [unnamed-statements](unnamed-statements.md) | a statement without resources touches its tables |
| [decimal-adds](decimal-adds.md) | adds and held units on `numeric(p,s)`, counted as integers |
| [drawn-ids](drawn-ids.md) | an insert that returns its serial id at the call |
| [session-functions](session-functions.md) | how a function with a SQLAlchemy session acts once, and which of its errors are refusals |
| [existing-shop](existing-shop.md) | a schema for Sluice's tables, the SQL to install, new optional arguments, and what a real shop had to change |
| [restoring-one-schema](restoring-one-schema.md) | why Sluice's tables have no schema of their own |
| [sick-databases](sick-databases.md) | a database that is dead, out of sessions or being restored; the model of passing a joint commit; a report that undid its writers |

| promises and holds | |
| --- | --- |
| [a-whole-guard](a-whole-guard.md) | no promise without event triggers; replicas' sessions, nested commands and restores; upgrading a guard in place |
| [kept-promises](kept-promises.md) | a promise rests on a list of what is safe, on locks over all that its steps reach, and on a guard in its database |
| [promises](promises.md) | beside a call that may refuse, a database promises its writes first, and applies them after the yes |
| [short-holds](short-holds.md) | why a purchase on a short hold decides the commit |
| [holds](holds.md) | why a hold that expires is not renewed, and its purchase waits before the commit |
| [ending-promises](ending-promises.md) | six rules for how a promise ends; why late writes first stays; why nothing is prepared twice |
| [ending-promises](ending-promises.md) | five rules for how a promise ends; why late writes first stays; why nothing is prepared twice |
| [locking-what-was-read](locking-what-was-read.md) | why a booking locks the table of an absent row; when a bound may be late; the trigger on `held` |
| [late-writes-first](late-writes-first.md) | two applies for a booking that reads and overwrites a row; how reports get past halves of promises |
| [promises-in-the-line](promises-in-the-line.md) | what a follower does for its promises before its turn; folding beside triggers; a stronger oracle |

| services and effects | |
| --- | --- |
| [json-parameters](json-parameters.md) | a string for a JSON parameter, an undo's key, and MCP's results and headers |
| [reaching-services](reaching-services.md) | tokens that expire, connections that close, and other people's files |
| [keys-and-late-effects](keys-and-late-effects.md) | keys of a fixed form, a failure that a service has saved, and saying why an effect is late |
| [rate-limits](rate-limits.md) | permits from the log, a rate that is learned from 429s, and quotas |
| [outside-changes](outside-changes.md) | how rotated passwords and certificates, and a service that moves, are followed |
| [request-fates](request-fates.md) | one rule for every step of a request; slow handshakes, large backlogs, and the writes that a purchase follows |
| [giving-up](giving-up.md) | what an operator's `give-up` lets go: a mail, a second charge; a check that failed open |
| [evidence](evidence.md), [failing-effects](failing-effects.md), [placeholders](placeholders.md), [services-audit](services-audit.md) | which answers are believed; a bad effect and an outage; quoting a held call; caches and hung servers |
| [hosted-tools](hosted-tools.md) | a worker's own functions as tools: the worker is a driver |
| [own-functions-audit](own-functions-audit.md) | what an auditor and a new user found in functions, records and submitted workflows |
| [convoys](convoys.md) | writes to different records share a request |

| submitted work | |
| --- | --- |
| [schedules](schedules.md) | who reads a cron expression, and why no time runs twice |
| [turns](turns.md) | priorities, and fairness and concurrency by key |
| [shelf](shelf.md) | millions of waiting workflows on disk, and the waker |
| [gathered-steps](gathered-steps.md) | one command for the recorded steps of all a gateway's workers |
| [one-check-of-an-id](one-check-of-an-id.md) | how an id is known to be new, what a stage must be told, and whose fault a lost attempt is |
| [stages](stages.md) | signals, effects, joins and handlers: when a stage stops hearing, and why a failure is told or parked |
| [submitted-work](submitted-work.md), [delays-and-memory](delays-and-memory.md) | tries, parking, inputs that do not fit, and branches; delays by the log's clock, and a bound on workflows that grow |

| SDKs and agents | |
| --- | --- |
| [python-sdk](python-sdk.md) | the Python SDK without its guesses: frames and scopes, bytes, and its CPU before and after |
| [exact-decimals](exact-decimals.md) | why a fraction with no type is never a binary float, and how a program's own floats stay floats |
| [python-cpu](python-cpu.md) | what a Python worker's CPU goes on, what each change gained, and how full a process should be |
| [unfinished-work](unfinished-work.md) | calls inside steps, unawaited calls, changed inputs and lossy values in the SDKs |
| [reruns-and-threads](reruns-and-threads.md) | a nested agent that is run again, and two processes on one LangGraph thread |
| [adapters-cpu](adapters-cpu.md) | what each agent framework's adapter costs a worker |
| [unset-and-old-workers](unset-and-old-workers.md) | a reserved member; a put that expects a value; workers that an upgrade must wait for |
| [sdk](sdk.md), [agent-frameworks](agent-frameworks.md), [four-frameworks](four-frameworks.md), [finished-work](finished-work.md), [agents-contract](agents-contract.md), [repeated-calls](repeated-calls.md), [repeats-in-doubt](repeats-in-doubt.md), [one-rule-for-repeats](one-rule-for-repeats.md), [unproven-answers](unproven-answers.md), [accounting-for-calls](accounting-for-calls.md), [mcp](mcp.md), [postgres](postgres.md) | clients and services |
| [typescript-sdk](typescript-sdk.md) | the contract in TypeScript: an agent whose end cannot be seen, what it costs in CPU, and the tests that changed |
| [sdk-contract](sdk-contract.md) | six rules in place of the SDKs' guesses, the 27 bugs that they close, and the Go SDK |
| [test-fixture](test-fixture.md) | a cluster for users' tests, which fakes tools and skips time |
| [websocket](websocket.md) | one stream for all SDKs: gRPC, plain frames or a WebSocket |

| the cluster, and operating it | |
| --- | --- |
| [local-accounts](local-accounts.md) | why the kernel, and no secret, says who may configure a gateway that has no tokens |
| [callers](callers.md) | why the log knows each token's owner |
| [orderer](orderer.md) | the state machine in parts; pooled rows; what its one thread still costs; an entry that stops every replica |
| [storage](storage.md), [transport](transport.md) | the log and checkpoints; the links between nodes |
| [log-throughput](log-throughput.md) | why the log collapsed at 130 MB/s, and two wrong guesses |
| [age](age.md) | 50 million outcomes on disk |
| [returning-replicas](returning-replicas.md) | old and empty disks |
| [console](console.md) | what misled an operator, by kind |
| [upgrades](upgrades.md) | two releases in one cluster, and a test that could not fail |
| [security](security.md), [watching](watching.md), [history](history.md) | certificates and tokens; the console and metrics; finished workflows and their details |
| [founding](founding.md) | founding once where an orchestrator restarts everything; tokens and certificates that change under load |
| [configuration](configuration.md), [cluster-identity](cluster-identity.md), [restore](restore.md) | changing the tools of a running cluster; wrong files, copied disks and lost majorities; restored and rewound histories |
| [after-a-lost-history](after-a-lost-history.md) | what a recovery may take for sure, and what `resend` may send |
| [closed-after-a-restore](closed-after-a-restore.md) | why a restored cluster takes no work until an operator opens it |
| [ids-and-full-disks](ids-and-full-disks.md) | no bound on the ids that are remembered, and who decides that disks are short |
| [restoring-at-the-newest-level](restoring-at-the-newest-level.md) | why a restore of an old backup raises the protocol level first |
| [safe-defaults](safe-defaults.md) | which silences and warnings became refusals, and why the other warnings stay |
| [overload](overload.md) | a rate that follows a measured delay, its race with CoDel and a gradient limit, and why a gateway collapsed |

| earlier work on speed | |
| --- | --- |
| [baseline](baseline.md) | the first complete version |
| [level-6-figures](level-6-figures.md) | every run on one machine behind today's figures, with its commit |
| [level-7-costs](level-7-costs.md) | the fixed code timed in turn with 0.5.0: the main job, standbys, a refusing carrier and faults |
| [earlier-performance](earlier-performance.md) | every workload, the baseline, the peers and separate machines, before the orderer and its homes |
| [latency](latency.md) | where the added wait goes |
| [state-machine-cost](state-machine-cost.md), [replica-cost](replica-cost.md), [gateway-cost](gateway-cost.md), [stream](stream.md), [http-client](http-client.md) | CPU |
| [flat-rows](flat-rows.md) | flat rows and express handlers against cheaper coding and reused rows; the rig; why a full orderer commits less |
| [threads](threads.md), [reads](reads.md) | as many threads as the load needs; a read that did not wait for the leader, since deleted |
| [cold-caches](cold-caches.md), [interfaces](interfaces.md) | why a gateway and a Go worker cost what they do; each SDK, HTTP and MCP on large records |
| [less-cpu](less-cpu.md) | what a workflow costs since 70e1150, in Go and in Python, and what is left |
| [tuning](tuning.md) | which tuning pays, what was deleted, and memory limits |
| [round-trips](round-trips.md) | 17 round trips for a `ship`, the ways to fewer, and what is in the tail |
| [local-gateways](local-gateways.md) | a gateway on each worker's machine, raced against central ones |
| [scaling](scaling.md), [peers](peers.md), [peers-on-paper](peers-on-paper.md) | more machines; DBOS and Restate, as run and as documented |
| [sharding](sharding.md) | the outbox on a thread of its own, and what a partitioned order could give |
| [scale-out](scale-out.md) | 30,000 workflows a second on separate machines: the copier, collections, a home that could not keep up, and where the wait grows |

| bugs and evidence | |
| --- | --- |
| [open-bugs](open-bugs.md) | the open bugs that have a test, by cause |
| [open-reports](open-reports.md) | what is reported to be wrong, and has no test yet |
| [verdicts](verdicts.md) | which promises have been tried from outside, and how |
| [bugs](bugs.md), [bugs/](bugs) | every bug that a test or a reader found: until 1ecd375 in one file, and since then in a file each |
| [audits](audits.md) | checks from outside, with only the binary and the documents: each run and each finding |
| [checker](checker.md), [checking PostgreSQL](checking-postgres.md), [simulator](simulator.md), [fresh seeds](fresh-seeds.md), [fault tests](fault-tests.md), [mutants](mutants.md) | how it is tested, and that the tests can fail |
| [fault-runs](fault-runs.md), [separate-machines](separate-machines.md), [outage](outage.md) | faults at full load |
| [outside-check](outside-check.md), [cost-of-the-fixes](cost-of-the-fixes.md) | the verdict on each of 81 promises; 1ecd375 against the fixes that followed it |
| [reproductions](reproductions.md), [flaky-tests](flaky-tests.md) | each reproduction and its port; the tests that failed now and then |
| [one-outside-checker](one-outside-checker.md) | where each probe of the first audit went |
| [ci](ci.md) | stages side by side on their own cores, fixed seeds, and tests on the simulated clock |
| [changed-tests](changed-tests.md) | a second reading of each test that was changed, and those that were made strict again |
| [recovery-figure](recovery-figure.md) | Why the report gave 0.3 ms for an election, and the rule that no stall can hide in. |
| [lab-on-real-parts](lab-on-real-parts.md) | checking a lane that nets changes; reading a promoted standby; proxies whose millisecond was 2.3 |
| [lab-at-scale](lab-at-scale.md) | stubs, workers and a checker for 30,000 workflows a second |
| [closing-seeds](closing-seeds.md) | 100,000 seeds of the simulator, and the two that fail |
| [mixed-seeds](mixed-seeds.md) | a range of seeds in which any two features meet, and invariants after each entry |
| [strict-checks](strict-checks.md) | thirty checks that excused too much, what each now demands, and what that found |
| [gateway-packages](gateway-packages.md) | how attempts came to have a package of their own, and why there is no `confirm` |
| [documentation](documentation.md) | what the manual keeps, the site, and the tests of the tutorial and of every link |
| [rush](rush.md) | how full lines, chains, promises and a backlog came under faults together |
