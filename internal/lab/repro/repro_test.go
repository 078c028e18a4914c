//go:build repro

package repro

import (
	"testing"

	"sluice/internal/lab/knownbug"
)

func TestRefusalAfterCommit(t *testing.T) {
	play(t, "python3 $SCRIPTS/store_refusal_half_applies.py $SLUICE")
}

func TestRepairNeverEnds(t *testing.T) {
	play(t, "$SCRIPTS/with_sdk.sh $SCRIPTS/repair_never_ends.py $SLUICE")
}

func TestClockStep(t *testing.T) {
	play(t,
		"python3 $SCRIPTS/clock_step.py . duplicate",
		"python3 $SCRIPTS/clock_step.py . hold",
		"python3 $SCRIPTS/clock_step.py . stuck",
		"python3 $SCRIPTS/clock_step.py . early",
		"python3 $SCRIPTS/clock_step.py . parks",
		"python3 $SCRIPTS/clock_step.py . history",
		"python3 $SCRIPTS/clock_step.py . early --back",
		"python3 $SCRIPTS/clock_step.py . parks --back",
	)
}

func TestVerdictsTooLarge(t *testing.T) {
	play(t,
		"python3 $SCRIPTS/recalled_verdicts_crash.py $SLUICE",
		"python3 $SCRIPTS/stale_verdicts_crash.py $SLUICE",
	)
}

func TestOldRelayAfterResolve(t *testing.T) {
	play(t,
		"python3 $SCRIPTS/lane_wakes_after_stop.py $SLUICE give-up",
		"python3 $SCRIPTS/lane_wakes_after_stop.py $SLUICE retry",
	)
}

func TestRewindNotStopped(t *testing.T) {
	play(t, "python3 $SCRIPTS/old_disks.py $SLUICE a-gateway-knows")
}

func TestStaleStep(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs step_reads_a_closure")
}

func TestHalfAFunction(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs half_of_a_nested_function function_returns_during_its_read")
}

func TestValuesChange(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs record_with_a_transform date_becomes_a_string")
}

func TestUnfinishedFunctions(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs unhandled_refusal_of_a_transactional_function")
}

func TestApprovalLosesHistory(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs after_commit_after_an_approval")
}

func TestSkippedWrite(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs tool_writes_a_variable")
}

func TestStrayCall(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs listener_after_the_workflow")
}

func TestNestedStep(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs nested_step_shares_its_result pause_in_a_step_gets_the_last_answer")
}

func TestStaleRefusalReason(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_functions.py stale_reason_of_a_refusal",
		"$SCRIPTS/run.sh $SLUICE py_functions.py stale_reason_over_mcp",
	)
}

func TestApprovalNotWithdrawn(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs cancelled_approval_of_a_record_commits")
}

func TestValueComputedFromAnOldObject(t *testing.T) {
	for _, script := range []string{"ts_cases.mjs"} {
		t.Run(script, func(t *testing.T) {
			if knownbug.Open(t, "second-read-lets-an-old-value-undo-an-add") {
				return
			}
			play(t, "$SCRIPTS/run.sh $SLUICE "+script+" value_is_computed_from_an_old_object")
		})
	}
}

func TestOldObjectAssignedToTheFreshOne(t *testing.T) {
	if knownbug.Open(t, "second-read-lets-an-old-value-undo-an-add") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs old_object_is_assigned_to_the_fresh_one")
}

func TestPendingCallBesideACaughtRefusal(t *testing.T) {
	if knownbug.Open(t, "pending-call-fails-a-caught-refusal") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs pending_call_fails_a_caught_refusal")
}

func TestStubRuns(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py stub_without_source_runs")
}

func TestCallJoinsAnother(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs call_joins_another_workflow")
}

func TestUnboundJob(t *testing.T) {
	if knownbug.Open(t, "unbound-job") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs unbound_job_joins_another_workflow")
}

func TestDefaultOfAnotherDay(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs undo_gets_the_next_days_default")
}

func TestLostRace(t *testing.T) {
	if knownbug.Open(t, "lost-race") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs call_that_lost_a_race_commits")
}

func TestAChangeThatIsRacedDirectlyDoesNotCommitWithItsReplacement(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs call_that_lost_a_race_is_never_awaited")
}

func TestStreamOfAReusedStep(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs step_streams_before_an_approval")
}

func TestStreamOpenedInAStep(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs step_opens_its_stream_before_an_approval")
}

func TestStreamInTheWorkflowsContext(t *testing.T) {
	if knownbug.Open(t, "stream-in-a-stale-context") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs step_streams_through_the_workflows_callback")
}

func TestUnawaitedWork(t *testing.T) {
	if knownbug.Open(t, "unawaited-work") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs unawaited_work_resumes_after_the_commit")
}

func TestUnseenWorkChangesTheCallersObject(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs unseen_work_changes_the_callers_object")
}

func TestEqualAssignmentIsUnseen(t *testing.T) {
	for _, script := range []string{"ts_cases.mjs"} {
		for _, name := range []string{"old_value_is_assigned_after_a_tool", "equal_time_is_assigned"} {
			t.Run(script+" "+name, func(t *testing.T) {
				play(t, "$SCRIPTS/run.sh $SLUICE "+script+" "+name)
			})
		}
	}
}

func TestFrozenToolSet(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs unadapted_agent_with_a_frozen_tool_set")
}

func TestUnfinishedAgent(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs agent_error_is_caught agent_stream_is_unread unadapted_agent unadapted_agent_with_a_frozen_tool")
}

func TestALifetimeThatIsRaisedAndLowered(t *testing.T) {
	play(t, "python3 $SCRIPTS/lowered_lifetime.py $SLUICE")
}

func TestGeneratorCountsAsDone(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs generator_counts_as_done")
}

func TestUndoGetsAnotherDefault(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs undo_gets_another_default")
}

func TestEachRunHasTheSameDayInItsInput(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs input_gets_the_next_days_default")
}

func TestLeftBehindCodeDoesNotEndTheProcess(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs left_behind_code_ends_the_process")
}

func TestAWrappedStopDoesNotEndTheProcess(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs wrapped_stop_ends_the_process")
}

func TestAToolGetsItsSharedDefault(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs tool_gets_a_copy_of_a_shared_default")
}

func TestAToolGetsASharedPartOfItsDefault(t *testing.T) {
	if knownbug.Open(t, "part-of-a-default-is-copied") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs tool_gets_a_copy_of_a_part_of_a_default")
}

func TestASharedInputGainsAKey(t *testing.T) {
	if knownbug.Open(t, "first-use-fails-a-question") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE ts_cases.mjs shared_input_gains_a_key")
}

func TestMcpSaysStartOver(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py mcp_begins_an_id_that_an_sdk_committed")
}

func TestAWorkerRunsNoWorkflowBeforeItsFunctionsAreAccepted(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_functions.py worker_takes_work_before_it_is_refused",
		"$SCRIPTS/run.sh $SLUICE ts_cases.mjs worker_takes_work_before_it_is_refused",
	)
}

func TestARefusalsReasonIsComparedWhenItsReadIsRepeated(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py stale_reason_after_an_approval stale_reason_after_a_pause stale_reason_of_a_decline")
}

func TestRefusedWorkerTakesWork(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_functions.py refused_worker_fails_submissions",
		"$SCRIPTS/run.sh $SLUICE ts_cases.mjs refused_worker_fails_submissions",
	)
}

func TestUndoWaitsForAThread(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py undo_waits_for_a_thread")
}

func TestStopInAForkedChild(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py stop_in_a_forked_child restart_in_a_forked_child")
}

func TestReplyOverflow(t *testing.T) {
	play(t, "$SCRIPTS/with_sdk.sh $SCRIPTS/outcome_flood.py $SLUICE")
}

func TestDeclineNeverEnds(t *testing.T) {
	play(t, "$SCRIPTS/with_sdk.sh $SCRIPTS/decline_never_ends.py $SLUICE")
}

func TestOutageFailsSubmission(t *testing.T) {
	play(t, "$SCRIPTS/with_sdk.sh $SCRIPTS/outage_fails_submission.py $SLUICE")
}

func TestFalseIdle(t *testing.T) {
	play(t, "python3 $SCRIPTS/starved_gateway.py $SLUICE")
}

func TestStuckAdmission(t *testing.T) {
	play(t, "python3 $SCRIPTS/stuck_admission.py $SLUICE resumed")
}

func TestInvalidUtf8(t *testing.T) {
	play(t,
		"$SCRIPTS/with_sdk.sh $SCRIPTS/invalid_text.py $SLUICE description",
		"$SCRIPTS/with_sdk.sh $SCRIPTS/invalid_text.py $SLUICE abort",
	)
}

func TestRefundWaits(t *testing.T) {
	play(t,
		"python3 $SCRIPTS/refund_waits_for_a_failing_call.py $SLUICE same",
		"python3 $SCRIPTS/refund_waits_for_a_failing_call.py $SLUICE",
	)
}

func TestAnOutageKeepsTheOrderOfUndos(t *testing.T) {
	play(t, "python3 $SCRIPTS/outage_keeps_the_order_of_undos.py $SLUICE")
}

func TestARetryAfterA502(t *testing.T) {
	play(t, "python3 $SCRIPTS/retry_after_a_502.py $SLUICE")
}

func TestSoundCallsWait(t *testing.T) {
	play(t, "python3 $SCRIPTS/sound_calls_wait_behind_bad_ones.py $SLUICE")
}

func TestLongAnswer(t *testing.T) {
	play(t, "python3 $SCRIPTS/long_answer_with_refused_sign.py $SLUICE")
}

func TestOpenFiles(t *testing.T) {
	play(t, "python3 $SCRIPTS/open_files_restart.py $SLUICE")
}

func TestUpgradeFinish(t *testing.T) {
	play(t, "python3 $SCRIPTS/upgrade.py $SLUICE")
}
