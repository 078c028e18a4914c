# The reproductions, and their ports

Each of the 107 bugs of 1ecd375 was reported with at least one case that failed there. Commit 0480ac9 has most of those cases as they were written.
Somebody who wrote none of the fixes ran them all, on three cores: the server's and the clients' at 439312c, and the hangs at 385e2341.
The scripts were run as written, and their ports were then run at later commits, up to bd1d9f8b.
The Go tests were run as they are in the repository, and compared with their originals line by line. `postgres-at-full-load` was not run here.

Every original that does not pass is stopped by one of three deliberate changes, which the table names:

- **Declarations.** A tool must say how it can be refused, how it deduplicates and what it touches. No port declares anything false. Where the story is a refusal, the port uses `decides` or a hold, and not `may_refuse`.
- **`start`, and no lone calls.** A call or a `submit` outside a workflow is refused.
- **`bind` and `sluice.to_thread`.** These are now the documented ways to hand work to a queue or a thread.

Each port is at least as strict as its original, and `make test` runs it unless the table says otherwise. A port that is named is in `internal/lab/repro`.
"As written" allows for shared fixtures, such as the shop of `internal/node`, which have gained true declarations.

## What the run found

- **`replica-open-files` still failed on busy cores.** That was a second cause, and is [fixed](bugs/open-files.md).
- **Many cases took any refusal for a right answer,** so they would have passed if their set-up had broken. Eight originals pass only in that way, and their ports do not.
  In the Python and TypeScript cases, a workflow that can commit now must, and most that are refused must give the expected error or abort. The Go tests that are marked "made stricter" have lost such a way out too.
- **`call-joins-another-workflow` still commits a wrong result as it was written.** Only its port passes: see [unbound-job](bugs/unbound-job.md).
- **Four cases that bound a wait failed on overloaded cores,** with up to six cases and the restore of 4 GiB on three cores. Each passed in another run. Their limits are unchanged.
- **The trial `wild` wants six cores, and had three.** Beside other tests it had not drained after its 150 s, and two workflows committed after their outcomes had been collected, which broke further rules. Alone, with the same seed, it drained in 131 s and passed.

| case | how it runs, and why it was ported | verdict |
| --- | --- | --- |
| submission-reruns-over-call-in-doubt | ported in place: declarations | passes |
| submission-reruns-over-hung-call | ported in place: declarations | passes |
| submission-charges-again-before-refund | as written | passes |
| refused-call-half-applies | ported in place: the mail decides | passes |
| refused-write-half-applies | ported in place: the store decides | passes |
| refusing-function-half-applies | ported in place: the function decides | passes |
| commit-on-value-never-stored | ported in place: the store decides | passes |
| store-refusal-half-applies | `TestRefusalAfterCommit`: the store decides. The original ends well only because its set-up is refused | passes |
| adopt-intent-poison | ported in place: declarations | passes; made stricter |
| adopt-intent-checkpoint | as written | passes |
| adopted-intent-panics-replicas | as written | passes |
| raising-function-panic | ported in place: declarations | passes |
| repair-never-ends | `TestRepairNeverEnds`: declarations | passes; made stricter |
| undo-beneath-call-in-flight | as written | passes |
| deciding-store-wrong-final-state | ported in place: declarations | passes |
| hold-expires-behind-effect | as written, with more checks | passes |
| hold-expires-in-outage | as written, with more checks | passes |
| hold-expires-on-processes | the trial `expiry` of `make outside`: declarations | passes; not in CI |
| paused-workflow-stale-balance | as written | passes |
| refusal-kept-over-pause | as written | passes |
| stale-parameter-types | ported in place: declarations | passes |
| web-page-drops-effect | as written | passes |
| web-page-driver | as written | passes |
| unknown-tool-commits | ported in place: declarations | passes |
| unknown-tool-fails-submission | as written | passes |
| unknown-tool-not-retryable | as written | passes |
| just-declared-tool-unknown | the trial `declared` of `make outside`: declarations | passes; not in CI |
| answer-dropped-in-silence | as written | passes |
| answer-dropped | as written, with more checks | passes |
| late-answer-confirmed | as written | passes |
| late-answer-dropped | the trial `answers` of `make outside`: declarations | passes; not in CI |
| clock-step-duplicate | `TestClockStep`: declarations | passes |
| clock-step-hold | `TestClockStep`: declarations | passes |
| clock-step-stuck | `TestClockStep`: declarations | passes |
| clock-step-early | `TestClockStep`: declarations | passes |
| clock-step-parks | `TestClockStep`: declarations | passes |
| clock-step-history | `TestClockStep`: declarations | passes |
| verdicts-too-large-recalled | as written | passes |
| verdicts-too-large-one-batch | as written | passes |
| large-row-over-frame | as written | passes; made stricter |
| old-relay-after-give-up | as written | passes |
| old-relay-after-retry | as written | passes |
| lane-ignores-order | ported in place: declarations; a refused file no longer passes | passes |
| mail-before-refused-writes | as written | passes |
| renamed-database-strands-intents | as written, with more checks | passes |
| begun-again-reads-lost-call | as written | passes; made stricter |
| user-and-host-redacted | as written | passes |
| generated-column-write-dropped | as written | passes |
| statement-sets-role-or-path | ported in place: declarations | passes |
| absent-row-overwritten | as written | passes |
| notifications-merged | as written | passes |
| wrong-guess-refuses | as written | passes |
| unlogged-partition | as written | passes |
| citext-outside-path | as written | passes |
| empty-cut-body | as written | passes |
| object-as-string | as written | passes |
| tls-stale-answer | as written | passes |
| home-recovery-fails-submissions-and-parks-mail | the trial `recovered` of `make outside`: declarations | passes; not in CI |
| restore-4gib-backlog | as written | passes, with `-tags large`; CI has smaller tests |
| restore-stale-parent-record | as written | passes |
| restore-believes-old-receipt | as written | passes |
| restored-lookup-too-early | ported in place: declarations | passes |
| inherited-listed-as-refused | as written | passes |
| rewind-known-but-not-stopped | `TestRewindNotStopped`: declarations | passes |
| moved-collection-loses-intent-write | as written | passes; made stricter |
| outcome-expires-deferred-home | as written | passes |
| false-max-commit | as written | passes |
| stale-step-py | as written | passes |
| stale-step-captured-py | as written | passes |
| stale-step-concurrent-py | as written | passes |
| stale-step-ts | as written | passes |
| stale-step-go | as written, with more checks | passes |
| step-keeps-stale-global | the trial `callers` of `make outside`: declarations | passes; not in CI |
| half-of-a-nested-function-py | as written | passes |
| half-of-a-nested-function-ts | `TestHalfAFunction`: declarations | passes |
| values-do-not-round-trip-py | `TestValuesChange`: declarations | passes |
| values-do-not-round-trip-ts | as written | passes |
| task-between-functions | `TestUnfinishedFunctions`: declarations | passes |
| unhandled-transactional-refusal | as written | passes |
| approval-loses-history-py | `TestApprovalLosesHistory`: declarations and `start` | passes |
| approval-loses-history-ts | `TestApprovalLosesHistory`: declarations and `start` | passes |
| skipped-write-step-py | as written | passes |
| skipped-write-tool-py | as written | passes |
| skipped-write-tool-ts | as written | passes |
| stray-call-py | `TestStrayCall`: declarations | passes |
| stray-submit-py | `TestStrayCall`: declarations | passes |
| stray-call-ts | `TestStrayCall`: declarations. The original ends well only because its set-up is refused | passes |
| lone-call-reuses-arguments | `TestLoneCallArguments`: its lone calls are in workflows. The original ends well only because its set-up is refused | passes |
| nested-step-or-pause-py | `TestNestedStep`: `start` | passes |
| nested-step-or-pause-ts | `TestNestedStep`: `start` | passes |
| nested-step-or-pause-go | as written, with more checks | passes |
| stale-refusal-reason-py | `TestStaleRefusalReason`: declarations | passes |
| stale-refusal-reason-mcp | `TestStaleRefusalReason`: declarations | passes |
| stale-refusal-reason-go | ported in place: its lone call is in a workflow | passes |
| record-approval-not-withdrawn-py | as written | passes |
| record-approval-not-withdrawn-ts | as written | passes |
| record-approval-not-withdrawn-go | as written | passes |
| mcp-abort-hangs-after-new-approval | as written | passes |
| mcp-aborted-then-commits | as written | passes |
| stub-without-source-runs | as written | passes |
| timeout-around-to-thread | `TestTimeoutAroundThread`: declarations and `sluice.to_thread` | passes |
| call-joins-another-workflow | `TestCallJoinsAnother`: its jobs use `bind` | the port passes; the original fails |
| unfinished-ts-agent-commits | as written | passes |
| unadapted-inner-agent | as written | passes |
| nested-member-dropped | as written | passes |
| generator-counts-as-done-ts | as written | passes |
| generator-counts-as-done-py | as written | passes |
| undo-gets-another-default | `TestUndoGetsAnotherDefault`: declarations. The original ends well only because its set-up is refused | passes |
| error-for-a-committed-submission | `TestErrorForACommit`: declarations and `start` | passes |
| mcp-says-start-over | `TestMcpSaysStartOver`: declarations | passes |
| mcp-preview-of-aborted | as written | passes |
| mcp-cancel-hits-another-client | as written | passes |
| mcp-schema-panics | as written | passes; made stricter |
| mcp-boolean-property | as written | passes |
| refused-worker-fails-submissions | `TestRefusedWorkerTakesWork`: declarations and `start` | passes |
| task-group-fails-for-good | `TestTaskGroupIsFinal`: declarations and `start` | passes |
| undo-waits-for-a-thread | `TestUndoWaitsForAThread`: declarations | passes |
| stop-in-a-forked-child | `TestStopInAForkedChild`: declarations | passes |
| reply-overflow-due-together | as written | passes |
| reply-overflow-election | as written | passes |
| reply-overflow-searches | as written | passes |
| reply-overflow-wedge | as written | passes; failed on overloaded cores |
| reply-overflow-sdk | as written | passes; failed on overloaded cores |
| grants-overflow-wedge | as written | passes |
| large-search-stops-cluster | as written, with more checks | passes; failed on overloaded cores |
| schema-stack-overflow | as written | passes |
| schema-memory | as written | passes |
| removed-token-grpc | as written | passes |
| version-alias-takeover | ported in place: declarations | passes |
| delivery-shows-secret | as written | passes |
| redaction-large-input | as written | passes |
| resumed-read-undoes-calls | ported in place: declarations | passes |
| decline-never-ends | `TestDeclineNeverEnds`: `start` | passes |
| outage-fails-submission | `TestOutageFailsSubmission`: `start` | passes |
| own-sqlstate-retried | as written | passes |
| mcp-session-never-reopened | as written | passes |
| starved-gateway-not-retryable | `TestFalseIdle`: declarations | passes |
| paused-gateway-aborts-as-idle | the trial `idle` of `make outside`: declarations | passes; not in CI |
| waiting-for-a-service-is-idle | the trial `waiting` of `make outside`: declarations | passes; not in CI |
| stuck-admission | as written | passes |
| stuck-admission-processes | `TestStuckAdmission`: declarations | passes |
| form-poison-effect | ported in place: declarations | passes |
| redaction-memory | as written | passes |
| refused-arguments-kept | as written | passes |
| refused-ids-kept | as written | passes |
| decode-amplification | as written | passes |
| collections-for-good | as written | passes |
| workflow-names-for-good | as written | passes |
| read-beside-paused-quadratic | as written | passes; failed on overloaded cores |
| referenced-paths-quadratic | ported in place: declarations | passes |
| record-steps-quadratic | as written | passes |
| branches-quadratic | as written | passes |
| invalid-utf8 | as written | passes; made stricter |
| invalid-utf8-python-welcome | `TestInvalidUtf8`: declarations | passes |
| invalid-utf8-python-abort | `TestInvalidUtf8`: declarations | passes |
| description-utf8 | as written | passes; made stricter |
| rehearsal-pool-deadlock | as written | passes |
| sixteen-read-backs | as written, with more checks | passes |
| approval-starves | as written | passes, since the workflow ends; it need not commit |
| approved-workflow-starves | the trial `wild` of `make outside`: declarations | failed on overloaded cores, and then passed; not in CI |
| sim-seed-988493584132 | as written | did not settle at 439312c or 385e2341; passes at bd1d9f8b |
| sim-seed-2791911519112 | as written | passes |
| sim-seed-2575895625722 | as written | passes |
| lost-job-never-settled | as written | passes |
| hosted-call-sticks-to-one-gateway | ported in place: declarations; its lone call is in a workflow | passes |
| refund-waits-same-service | `TestRefundWaits`: declarations. The original ends well only because its set-up is refused | passes |
| refund-waits-other-service | `TestRefundWaits`: declarations. The original ends well only because its set-up is refused | passes |
| sound-calls-wait-behind-bad-ones | `TestSoundCallsWait`: declarations. The original ends well only because its set-up is refused | passes |
| long-answer-with-refused-sign | `TestLongAnswer`: declarations. The original ends well only because its set-up is refused | passes |
| full-orderer-starves-feed | as written | passes |
| paused-fill-max-cluster-open | as written | passes |
| manifest-error-hang | as written | passes |
| replica-open-files | as written | failed; passes since its second fix |
| upgrade-finish-through-old-gateway | as written | passes |
