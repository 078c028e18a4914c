package client

import (
	"context"
	"encoding/json"
	"fmt"
	"path"
	"strings"

	"sluice/api"
)

type call struct {
	signature
	listed    *api.Tool // nil if the run's list lacks it
	normal    string    // see normalArguments
	index     uint32
	keptBack  uint32 // the run's count, as it began
	answer    *api.Answer
	answered  chan struct{} // nil if the SDK answered
	recalled  bool          // from the transcript
	guessed   bool          // by rule 3 of api.Repair
	unchecked bool          // see checkLateRepeats
	stream    *stream       // the last on which it was sent or reported
}

type signature struct{ tool, arguments string }

func signatureOf(tool string, arguments json.RawMessage) signature {
	if len(arguments) == 0 || string(arguments) == "null" {
		return signature{tool, "{}"}
	}
	return signature{tool, string(arguments)}
}

// Answer is what a call was told.
type Answer struct {
	Kind  api.Answer_Kind
	Value json.RawMessage
	Index int // the call's place in its run, from 0
	// Waits are the requests to a service that the call waited for.
	Waits []*api.ServiceWait
	// FromTranscript is set if the SDK answered, in a repair, without asking a gateway.
	FromTranscript bool
	// FailureCounts is set if the call has failed in a way that may follow from what a resource holds.
	FailureCounts bool
}

// Placeholder returns what stands for the result of a held call. It is empty for any other answer.
func (a Answer) Placeholder() Placeholder {
	if a.Kind != api.Answer_HELD {
		return ""
	}
	return Placeholder(strings.Trim(string(a.Value), `"`))
}

// Placeholder stands for the result of a held call, which does not exist until
// after the commit. Put it in the arguments of a later held call of the same run,
// and Sluice fills it in on delivery.
type Placeholder string

// Ref stands for one part of the result, such as "reference" or "price.amount".
func (p Placeholder) Ref(path string) string {
	return strings.TrimSuffix(string(p), "}}") + "." + path + "}}"
}

// Call calls a tool with arguments that marshal to a JSON object, and unmarshals
// its answer. For a held tool T is [Placeholder]; use any to ignore an answer.
// Its errors are those of [Tx.Call].
//
// Arguments that JSON would lose, such as an unexported field, are an error, and no call is made.
// No number in the answer is rounded: if a float64 cannot hold one, an `any` gets a [json.Number].
// An answer that does not fit T aborts the attempt, because the call has been made.
func Call[T any](ctx context.Context, tx *Tx, tool string, arguments any) (T, error) {
	return callAndDecode[T](ctx, tx, tool, arguments, decode)
}

func callAndDecode[T any](ctx context.Context, tx *Tx, tool string, arguments any, decode func(data []byte, into any) error) (T, error) {
	var value T
	raw, err := encode(arguments)
	if err != nil {
		return value, fmt.Errorf("the arguments of %s: %w", tool, err)
	}
	answer, err := tx.Call(ctx, tool, raw)
	if err != nil || len(answer.Value) == 0 {
		return value, err
	}
	if err = decode(answer.Value, &value); err == nil {
		return value, nil
	}
	if answer.Kind == api.Answer_HELD {
		err = fmt.Errorf("the tool is held until the commit, so its answer is a client.Placeholder: %w", err)
	}
	return value, tx.run.attempt.refuse("the answer of %s does not fit a %T: %v", tool, value, err)
}

// Args is a convenient type for the arguments of [Call].
type Args = map[string]any

// Call is the untyped form of the function [Call].
//
// A [RefusedError] or a [CallError] comes with its Answer, and the function may
// carry on. An [AbortedError] means that the attempt is over. If ctx ends while the call
// is in flight the attempt aborts, since the function cannot know what the call did.
// To make the same change twice, see [Repeat].
func (tx *Tx) Call(ctx context.Context, tool string, arguments json.RawMessage) (Answer, error) {
	if tx == nil {
		return Answer{}, errNoTx(tool)
	}
	c := tx.run.newCall(signatureOf(tool, arguments))
	reads, collection := c.describe()
	isNewer := c.listed == nil && !isCollectionTool(tool) // than the list, so only its answer says whether it reads
	if err := tx.hold(ctx, tool, reads || isNewer); err != nil {
		return Answer{}, err
	}
	defer tx.release()
	err := tx.send(ctx, c, reads, collection)
	if err == nil {
		err = tx.run.await(ctx, c)
	}
	if err != nil {
		return Answer{}, err
	}
	tx.locked(func() {
		a, changed := c.answer, tx.run.hasChanged(c)
		if changed && tx.together > 1 {
			err = tx.run.attempt.refuseOverlap(tool, "another call")
		}
		tx.layer.acted = tx.layer.acted || changed
		tx.strand.hear(news{[3]string{"call", c.tool, c.arguments}, a.ValueJson, a.Error.GetMessage(), a.Kind, a.GetStatus()})
	})
	if err != nil {
		return Answer{}, err
	}
	return c.result()
}

// send starts a call, after the writes that it may see. It waits for a function beside it that may be using those records.
func (tx *Tx) send(ctx context.Context, c *call, reads bool, collection string) error {
	if collection != "" {
		if err := tx.layer.takeTurn(ctx); err != nil {
			return err
		}
		defer tx.layer.endTurn()
		if err := tx.sendAhead(ctx, collection); err != nil {
			return err
		}
	}
	r := tx.run
	r.attempt.mu.Lock()
	defer r.attempt.mu.Unlock()
	if err := r.usable(); err != nil {
		return err
	}
	if err := r.checkRepeat(ctx, c); err != nil {
		return err
	}
	if r.start(c); collection != "" && !reads {
		r.noteChange(collection)
	}
	return nil
}

func (r *run) newCall(sig signature) *call { return &call{signature: sig, listed: r.tools[sig.tool]} }

// describe says whether a call's tool only reads, and which collection it uses. A tool that is newer than the list may do anything.
func (c *call) describe() (reads bool, collection string) {
	switch verb := path.Ext(c.tool); {
	case c.listed != nil:
		return c.listed.Tier == "read", c.listed.Collection
	case isCollectionTool(c.tool):
		return verb == ".get" || verb == ".find", strings.TrimSuffix(c.tool, verb)
	}
	return false, anyCollection
}

// hasChanged reports whether a call has changed something, or may yet. Its answer knows better than the list of tools.
func (r *run) hasChanged(c *call) bool {
	reads, _ := c.describe()
	if kind := c.answer.GetToolKind(); kind != api.Answer_TOOL_KIND_UNSPECIFIED {
		reads = kind == api.Answer_READS
	}
	return c.mayStand() && !reads
}

// start adds a call to the run, and answers or sends it. It is called with the attempt's lock held.
func (r *run) start(c *call) {
	c.index, c.keptBack = uint32(len(r.calls)), r.keptBack
	r.calls = append(withRoom(r.calls), c)
	switch {
	case r.replayed != nil:
		r.replay(c)
	case r.transcript != nil:
		c.answer = r.transcript.answer(c, c.listed)
		c.recalled = c.answer != nil
	default:
		r.takeShortcut(c)
	}
	if c.answer == nil {
		c.answered = make(chan struct{})
		r.unanswered++
		r.attempt.advanceLocked()
	}
}

// await waits for a call's answer. After an error the attempt is over.
func (r *run) await(ctx context.Context, c *call) error {
	t := r.attempt
	if c.answered != nil {
		select {
		case <-c.answered:
		case <-t.ctx.Done():
			return t.aborted()
		case <-ctx.Done():
			return t.giveUp(fmt.Errorf("a call of %s was abandoned: %w", c.tool, context.Cause(ctx)))
		}
	}
	if r.unfenced != nil && c.answer.Kind == api.Answer_FAILED {
		r.leftFence.Store(true)
		return errLeftFence
	}
	if lost := c.answer.Lost; lost != "" {
		return t.refuse("%s has taken effect, but %s", c.tool, lost)
	}
	return nil
}

// withRoom gives a new list room for the calls or steps of a usual workflow, which spares copying it four times.
func withRoom[T any](list []T) []T {
	if list == nil {
		return make([]T, 0, 12)
	}
	return list
}

func (r *run) answer(c *call, answer *api.Answer) {
	c.answer = answer
	r.unanswered--
	close(c.answered)
}

// fromFirstUnanswered spares a look at the earlier calls, which no cache has any more.
func (r *run) fromFirstUnanswered() []*call {
	first := len(r.calls)
	for left := r.unanswered; left > 0; {
		if first--; r.calls[first].answer == nil {
			left--
		}
	}
	return r.calls[first:]
}

// unseenBy lists the answered calls that s has not carried, which it is about to.
func (r *run) unseenBy(s *stream) []*api.MadeCall {
	var made []*api.MadeCall
	if r.carriedBy != s {
		r.carriedBy, r.carried = s, 0
	}
	for _, c := range r.calls[r.carried:] {
		if c.answer != nil && c.stream != s {
			c.stream = s
			made = append(made, &api.MadeCall{Index: c.index, Tool: c.tool, ArgumentsJson: c.arguments, Tag: c.answer.Tag})
		}
		if c.stream == s && int(c.index) == r.carried {
			r.carried++
		}
	}
	return made
}

func (c *call) result() (Answer, error) {
	a := Answer{Kind: c.answer.Kind, Value: json.RawMessage(c.answer.ValueJson), Index: int(c.index), FromTranscript: c.recalled}
	a.FailureCounts = c.answer.FailureCounts
	if !a.FromTranscript {
		a.Waits = c.answer.Waits
	}
	switch a.Kind {
	case api.Answer_OK, api.Answer_HELD:
		return a, nil
	case api.Answer_REFUSED:
		return a, &RefusedError{Tool: c.tool, Reason: c.answer.Error.GetMessage(), Body: c.answer.ValueJson, Status: int(c.answer.GetStatus())}
	default:
		return a, &CallError{Tool: c.tool, Cause: c.answer.Error}
	}
}
