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
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_steps.py step_reads_a_global tx_step_reads_a_closure recorded_reads_a_global",
		"$SCRIPTS/run.sh $SLUICE py_steps.py captured_choice_among_captured captured_class captured_library_function",
		"$SCRIPTS/run.sh $SLUICE py_steps.py answer_arrives_during_a_step",
	)
}

func TestHalfAFunction(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_records.py half_of_a_nested_function",
	)
}

func TestValuesChange(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_records.py record_with_init_false record_with_aliases record_of_a_union record_with_a_validator record_with_integer_keys argument_of_a_union",
	)
}

func TestUnfinishedFunctions(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_functions.py task_between_two_functions task_whose_refusal_nobody_saw",
	)
}

func TestApprovalLosesHistory(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_agents.py history_is_lost_after_an_approval after_commit_and_stream_after_an_approval",
	)
}

func TestSkippedWrite(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_steps.py step_changes_its_input",
		"$SCRIPTS/run.sh $SLUICE py_agents.py tool_that_fills_a_library_object",
	)
}

func TestStrayCall(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_functions.py pool_call_after_the_workflow",
		"$SCRIPTS/run.sh $SLUICE py_functions.py pool_submits_during_the_workflow",
	)
}

func TestLoneCallArguments(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py lone_call_is_given_a_used_iterator lone_call_is_given_its_changed_argument")
}

func TestNestedStep(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_steps.py nested_step_shares_its_result pause_in_a_step_gets_the_last_answer",
	)
}

func TestStaleRefusalReason(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_functions.py stale_reason_of_a_refusal",
		"$SCRIPTS/run.sh $SLUICE py_functions.py stale_reason_over_mcp",
	)
}

func TestApprovalNotWithdrawn(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_records.py cancelled_approval_of_a_record_commits",
	)
}

func TestValueComputedFromAnOldObject(t *testing.T) {
	for _, script := range []string{"py_records.py"} {
		t.Run(script, func(t *testing.T) {
			if knownbug.Open(t, "second-read-lets-an-old-value-undo-an-add") {
				return
			}
			play(t, "$SCRIPTS/run.sh $SLUICE "+script+" value_is_computed_from_an_old_object")
		})
	}
}

func TestStubRuns(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py stub_without_source_runs")
}

func TestTimeoutAroundThread(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py timeout_around_to_thread")
}

func TestTimeoutAroundANestedJob(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py timeout_around_a_nested_job")
}

func TestTimeoutAroundAQueuedJob(t *testing.T) {
	if knownbug.Open(t, "timeout-around-a-nested-job") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py timeout_around_a_queued_job")
}

func TestAnotherWorkerDoesNotAskAgain(t *testing.T) {
	if knownbug.Open(t, "input-differs-between-workers") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py another_worker_asks_again")
}

func TestCounterBehindAFilledFieldDoesNotAskAgain(t *testing.T) {
	if knownbug.Open(t, "input-differs-between-workers") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py counter_behind_a_filled_field_asks_again")
}

func TestGrowingModelDoesNotAskAgain(t *testing.T) {
	if knownbug.Open(t, "input-differs-between-workers") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py growing_model_asks_again")
}

func TestManySetsBesideACall(t *testing.T) {
	if knownbug.Open(t, "many-sets-beside-a-call") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py many_sets_beside_a_call")
}

func TestStreamOfAReusedStep(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_steps.py step_streams_before_an_approval",
	)
}

func TestUntoldModelAborts(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_agents.py refusal_is_redacted malformed_call_has_no_id")
}

func TestUnboundJobChangesTheCallersObject(t *testing.T) {
	if knownbug.Open(t, "nested-refusal-keeps-sibling-write") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py unbound_job_changes_the_callers_object")
}

func TestEqualAssignmentIsUnseen(t *testing.T) {
	for _, script := range []string{"py_records.py"} {
		for _, name := range []string{"old_value_is_assigned_after_a_tool", "equal_time_is_assigned"} {
			t.Run(script+" "+name, func(t *testing.T) {
				if script == "py_records.py" && knownbug.Open(t, "equal-assignment-is-unseen") {
					return
				}
				play(t, "$SCRIPTS/run.sh $SLUICE "+script+" "+name)
			})
		}
	}
}

func TestUnfinishedAgent(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_agents.py unadapted_agent_inside_an_adapted_one",
	)
}

func TestEmptyDefaultChanges(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py empty_default_changes")
}

func TestStepPicksFromAfar(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py step_picks_from_afar")
}

func TestStepPicksThroughALibrary(t *testing.T) {
	if knownbug.Open(t, "step-picks-from-afar") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py step_picks_through_a_library")
}

func TestDrainedQueueLosesARace(t *testing.T) {
	if knownbug.Open(t, "drained-queue-loses-a-race") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py drained_queue_loses_a_race")
}

func TestProxyHidesATokenLimit(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_proxy.py proxy_hides_a_token_limit")
}

func TestUnreportedStreamIsCut(t *testing.T) {
	if knownbug.Open(t, "unreported-stream-is-cut") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_streams.py unreported_stream_is_cut")
}

func TestOwnLimitThenAWriter(t *testing.T) {
	if knownbug.Open(t, "own-limit-then-a-writer") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_limits.py own_limit_then_a_writer")
}

func TestFinishedGraphsNowAbort(t *testing.T) {
	if knownbug.Open(t, "finished-graphs-now-abort") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_limits.py finished_graphs_now_abort")
}

func TestFailedReadAbortsAWholeGraph(t *testing.T) {
	if knownbug.Open(t, "finished-graphs-now-abort") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_limits.py failed_read_aborts_a_whole_graph")
}

func TestDenialWithFewerToolsAborts(t *testing.T) {
	if knownbug.Open(t, "denial-with-fewer-tools-aborts") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_limits.py denial_with_fewer_tools_aborts")
}

func TestALifetimeThatIsRaisedAndLowered(t *testing.T) {
	play(t, "python3 $SCRIPTS/lowered_lifetime.py $SLUICE")
}

func TestFixedDefaultArrivesSet(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py fixed_default_arrives_set")
}

func TestEmptyStringArrivesSet(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py empty_string_arrives_set")
}

func TestMadeDefaultArrivesSet(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py made_default_arrives_set")
}

func TestDefaultOfAResultOrARecordArrivesSet(t *testing.T) {
	if knownbug.Open(t, "made-default-arrives-set") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py default_of_a_result_arrives_set default_of_a_record_arrives_set")
}

func TestSetRespellsAnUntouchedDay(t *testing.T) {
	if knownbug.Open(t, "set-rewrites-an-untouched-member") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py set_respells_an_untouched_day")
}

func TestAliasIsAddedBesideAName(t *testing.T) {
	if knownbug.Open(t, "aliased-record-splits-in-two") {
		return
	}
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py alias_is_added_beside_a_name")
}

func TestNestedMemberDropped(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_records.py nested_member_is_dropped")
}

func TestGeneratorCountsAsDone(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_functions.py generator_as_an_undo",
	)
}

func TestNoStepIsReusedWithAnotherRunsPrivateID(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py private_id_is_made_anew")
}

func TestErrorForACommit(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py error_for_a_committed_submission")
}

func TestMcpSaysStartOver(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py mcp_begins_an_id_that_an_sdk_committed")
}

func TestAWorkerRunsNoWorkflowBeforeItsFunctionsAreAccepted(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_functions.py worker_takes_work_before_it_is_refused",
	)
}

func TestAnUnreadableResultIsStillACommit(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py unreadable_result_of_a_commit")
}

func TestARefusalsReasonIsComparedWhenItsReadIsRepeated(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py stale_reason_after_an_approval stale_reason_after_a_pause stale_reason_of_a_decline")
}

func TestRefusedWorkerTakesWork(t *testing.T) {
	play(t,
		"$SCRIPTS/run.sh $SLUICE py_functions.py refused_worker_fails_submissions",
	)
}

func TestTaskGroupIsFinal(t *testing.T) {
	play(t, "$SCRIPTS/run.sh $SLUICE py_functions.py task_group_fails_a_submission_for_good")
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
