package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice/api"
	"sluice/internal/tools/admin"
)

func submissionsCommand() *cobra.Command {
	r := &api.ListSubmissionsRequest{}
	var state string
	var awake bool
	cmd := adminCommand("submissions", "List the workflows that were submitted by name and have not ended, or steer one", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error {
			number, known := api.Submission_State_value[strings.ToUpper(state)]
			if !known && state != "" {
				return fmt.Errorf("--state must be waiting, running, awaiting_approval, paused or parked, and not %q", state)
			}
			r.State = api.Submission_State(number)
			if awake {
				r.Asleep = new(false)
			}
			return o.Submissions(ctx, r)
		})
	cmd.Flags().StringVar(&state, "state", "", "only those in this `state`, such as paused or parked")
	cmd.Flags().BoolVar(&awake, "awake", false, "leave out those that are asleep")
	cmd.Flags().Uint64Var(&r.After, "after", 0, "start after this `position`")
	cmd.Flags().Uint32Var(&r.Limit, "limit", 100, "the most to list")
	cmd.AddCommand(submitCommand(), showSubmissionCommand(), cancelCommand(), doneCommand(),
		adminCommand("answer ID KEY JSON", "Answer a paused workflow's question, whose key `show` gives", 3,
			func(ctx context.Context, o *admin.Operator, args []string) error {
				key, err := hex.DecodeString(args[1])
				if err != nil {
					return fmt.Errorf("%q is not the key of a question", args[1])
				}
				return o.Steer(ctx, &api.SteerRequest{Workflow: args[0], Action: api.SteerRequest_ANSWER, Key: key, AnswerJson: args[2]})
			}),
		adminCommand("signal ID JSON", "Give a value to the stage that waits for a signal under that id, or will", 2,
			func(ctx context.Context, o *admin.Operator, args []string) error {
				return o.Signal(ctx, &api.SignalRequest{Workflow: args[0], ValueJson: args[1]})
			}),
		adminCommand("retry ID", "Run a workflow again under its own id, if it is parked or waits between tries", 1,
			func(ctx context.Context, o *admin.Operator, args []string) error {
				return o.Steer(ctx, &api.SteerRequest{Workflow: args[0], Action: api.SteerRequest_RETRY})
			}),
		adminCommand("retry-all", "Let every parked workflow run again", 0,
			func(ctx context.Context, o *admin.Operator, _ []string) error { return o.RetryParked(ctx) }))
	return cmd
}

func schedulesCommand() *cobra.Command {
	return adminCommand("schedules", "List the configuration's schedules, with the last and the next run of each", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error { return o.Schedules(ctx) })
}

func submitCommand() *cobra.Command {
	var id, key, priority string
	var delay, wait time.Duration
	var afterSignal bool
	var cmd *cobra.Command
	cmd = adminCommand("add NAME JSON", "Submit a workflow with its input", 2,
		func(ctx context.Context, o *admin.Operator, args []string) error {
			r := &api.SubmitRequest{Workflow: cmp.Or(id, args[0]+"/"+rand.Text()), Name: args[0], InputJson: args[1], DelayMs: delay.Milliseconds()}
			r.Key, r.Priority = key, api.Priority(api.Priority_value[strings.ToUpper(priority)])
			if r.Priority == 0 {
				return fmt.Errorf("--priority must be high, normal or low, and not %q", priority)
			}
			r.TimeoutMs = wait.Milliseconds()
			if afterSignal {
				r.After = api.After_SIGNAL
			}
			err := o.Submit(ctx, r)
			if err != nil && id == "" { // a second run would draw another id
				fmt.Fprintf(cmd.ErrOrStderr(), "To try again with no risk of submitting it twice, add --id %q\n", r.Workflow)
			}
			return err
		})
	cmd.Flags().StringVar(&id, "id", "", "the workflow's id; a random one by default")
	cmd.Flags().StringVar(&key, "key", "", "whose work it is, such as a customer's id; keys take turns")
	cmd.Flags().StringVar(&priority, "priority", "normal", "high, normal or low")
	cmd.Flags().DurationVar(&delay, "delay", 0, "how long from now it may start")
	cmd.Flags().BoolVar(&afterSignal, "after-signal", false, "have it sleep until its id is signalled")
	cmd.Flags().DurationVar(&wait, "signal-timeout", 0, "after how long it runs without that signal; never by default")
	return cmd
}

func showSubmissionCommand() *cobra.Command {
	var wait time.Duration
	cmd := adminCommand("show ID", "Show how a submitted workflow stands, or its result", 1,
		func(ctx context.Context, o *admin.Operator, args []string) error {
			return o.Submission(ctx, args[0], wait)
		})
	cmd.Flags().DurationVar(&wait, "wait", 0, "how long to wait for it to end or to need a person; keep it below --timeout")
	return cmd
}

func cancelCommand() *cobra.Command {
	r := &api.SteerRequest{Action: api.SteerRequest_CANCEL}
	cmd := adminCommand("cancel ID", "End a submitted workflow for good, and undo what it did", 1,
		func(ctx context.Context, o *admin.Operator, args []string) error {
			r.Workflow = args[0]
			return o.Steer(ctx, r)
		})
	cmd.Flags().StringVar(&r.Reason, "reason", "", "what those who ask for its result are told")
	return cmd
}

func doneCommand() *cobra.Command {
	r := &api.SteerRequest{Action: api.SteerRequest_DONE}
	cmd := adminCommand("done ID", "After a restore, say that a submitted workflow has committed in the time that was lost", 1,
		func(ctx context.Context, o *admin.Operator, args []string) error {
			r.Workflow = args[0]
			return o.Steer(ctx, r)
		})
	cmd.Flags().StringVar(&r.ResultJson, "result", "null", "the `JSON` that its caller and its join are given")
	return cmd
}
