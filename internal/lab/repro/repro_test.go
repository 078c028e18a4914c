//go:build repro

package repro

import (
	"testing"
)

func TestRefusalAfterCommit(t *testing.T) {
	play(t, "python3 $SCRIPTS/store_refusal_half_applies.py $SLUICE")
}

func TestRepairNeverEnds(t *testing.T) {
	play(t, "$PYTHON $SCRIPTS/repair_never_ends.py $SLUICE")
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

func TestStaleRefusalReason(t *testing.T) {
	play(t,
		"$PYTHON $SCRIPTS/cases.py $SLUICE py_functions.py stale_reason_of_a_refusal",
		"$PYTHON $SCRIPTS/cases.py $SLUICE py_functions.py stale_reason_over_mcp",
	)
}

func TestStubRuns(t *testing.T) {
	play(t, "$PYTHON $SCRIPTS/cases.py $SLUICE py_functions.py stub_without_source_runs")
}

func TestALifetimeThatIsRaisedAndLowered(t *testing.T) {
	play(t, "python3 $SCRIPTS/lowered_lifetime.py $SLUICE")
}

func TestMcpSaysStartOver(t *testing.T) {
	play(t, "$PYTHON $SCRIPTS/cases.py $SLUICE py_functions.py mcp_begins_an_id_that_an_sdk_committed")
}

func TestAWorkerRunsNoWorkflowBeforeItsFunctionsAreAccepted(t *testing.T) {
	play(t, "$PYTHON $SCRIPTS/cases.py $SLUICE py_functions.py worker_takes_work_before_it_is_refused")
}

func TestARefusalsReasonIsComparedWhenItsReadIsRepeated(t *testing.T) {
	play(t, "$PYTHON $SCRIPTS/cases.py $SLUICE py_functions.py stale_reason_after_an_approval stale_reason_after_a_pause stale_reason_of_a_decline")
}

func TestRefusedWorkerTakesWork(t *testing.T) {
	play(t, "$PYTHON $SCRIPTS/cases.py $SLUICE py_functions.py refused_worker_fails_submissions")
}

func TestUndoWaitsForAThread(t *testing.T) {
	play(t, "$PYTHON $SCRIPTS/cases.py $SLUICE py_functions.py undo_waits_for_a_thread")
}

func TestStopInAForkedChild(t *testing.T) {
	play(t, "$PYTHON $SCRIPTS/cases.py $SLUICE py_functions.py stop_in_a_forked_child restart_in_a_forked_child")
}

func TestReplyOverflow(t *testing.T) {
	play(t, "$PYTHON $SCRIPTS/outcome_flood.py $SLUICE")
}

func TestDeclineNeverEnds(t *testing.T) {
	play(t, "$PYTHON $SCRIPTS/decline_never_ends.py $SLUICE")
}

func TestOutageFailsSubmission(t *testing.T) {
	play(t, "$PYTHON $SCRIPTS/outage_fails_submission.py $SLUICE")
}

func TestFalseIdle(t *testing.T) {
	play(t, "python3 $SCRIPTS/starved_gateway.py $SLUICE")
}

func TestStuckAdmission(t *testing.T) {
	play(t, "python3 $SCRIPTS/stuck_admission.py $SLUICE resumed")
}

func TestInvalidUtf8(t *testing.T) {
	play(t,
		"$PYTHON $SCRIPTS/invalid_text.py $SLUICE description",
		"$PYTHON $SCRIPTS/invalid_text.py $SLUICE abort",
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
