package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"

	"github.com/google/jsonschema-go/jsonschema"

	"sluice/api"
)

const (
	stopLinger = 2 * time.Second
	stopQuiet  = 200 * time.Millisecond
)

// App is a program's own tools, and the worker that runs them. docs/functions.md is its guide.
//
// The zero App is ready. Give it functions with [Read], [Reversible] and [Irreversible], and then start it.
type App struct {
	// Slots is how many held calls, or undos, of each function this process runs at once. The default is 16.
	Slots int

	declarations []*api.Declaration
	handlers     map[string]handler
	stepNames    sync.Map
	mistakes     []error
	host         *host
}

// Tool is a function's contract, apart from its types. A read needs Name and Resources. A function that changes something also needs Keyed
// with KeyLifetime, or Unkeyed. A reversible one needs UndoLeavesTrace too, and an irreversible one Decides, NeverRefuses or MayRefuse.
type Tool struct {
	Name        string
	Description string
	// Version is raised to change the contract while workers that have the old one still run.
	Version int
	// Resources are what it reads or changes, such as "customer/{customer}". Calls on one resource are serializable.
	// An empty list says that no other call depends on it, and nil says nothing.
	Resources []string
	// Timeout is how long it may run before its call counts as unanswered. The default is a minute.
	Timeout time.Duration
	// Schema is a JSON Schema in place of the one that follows from its input's type.
	Schema string

	// Keyed promises that the function, and its undo, act once for each [IdempotencyKey], however often they run.
	// Only then is a call exactly once.
	Keyed bool
	// Unkeyed says that it makes no such promise. A call is then made at most once, and is parked if its outcome is unknown.
	// Keyed spares an operator such calls; that gain was not measured. Neither is the default, because a false Keyed repeats an effect,
	// and Unkeyed parks some. Set Keyed if the function honours its key, and else Unkeyed. See journal/bugs/silent-defaults.md.
	Unkeyed bool
	// Decides has an irreversible function run just before the commit, which happens only if it does not refuse.
	// It needs Keyed and RemembersRefusals, and a workflow can make one such call.
	// That brings a refusal before the commit, so that the rest of the workflow aborts with it. The gain was not measured. It is off
	// because it needs a service that deduplicates and remembers refusals, and a workflow can make only one such call. Turn it on for a
	// call that can be refused and has no hold. See journal/deciding-writes.md.
	Decides bool
	// NeverRefuses promises that an irreversible function takes every call.
	NeverRefuses bool
	// MayRefuse is for one that can refuse and cannot decide. A refusal is parked, and the rest of its workflow stands.
	// NeverRefuses and MayRefuse let a function do without deciding. The gain was not measured. Both are off because a refusal after
	// the commit leaves a workflow half done. Turn the first on if it takes every call, and the second only if there is no safe choice
	// and somebody settles what is parked. See journal/bugs/refusal-after-commit.md.
	MayRefuse bool
	// RemembersRefusals promises that a key which has been refused once never takes effect.
	// That lets a refusal that follows an unanswered request count as final, where it is otherwise parked in doubt. The gain was not
	// measured. It is off because the first request could still take effect. Turn it on if a key that was refused once never does. See
	// journal/exactly-once.md.
	RemembersRefusals bool
	// UndoLeavesTrace says whether a later read or call can tell that a reversible function was called and undone, as when a
	// cancelled order is still listed. Write new(true) or new(false). With true, a workflow cannot commit once its call has been undone.
	UndoLeavesTrace *bool
	// Isolation is for a read. With "snapshot" each call is as in [Snapshot]. By default, or with "claim", a stale answer gets a repair.
	Isolation string
	// Repeat is [Repeat] for every call of the function, also by a model.
	Repeat bool
	// KeyLifetime is how long a key is remembered. Keyed needs it, since a call that is repeated later takes effect twice.
	KeyLifetime time.Duration
	// Approval is how long a workflow that calls the function may wait for a person to approve it. With 0 it needs no approval.
	Approval time.Duration
	// ApprovalAbove limits that to a workflow in whose calls an argument adds up to more than a decimal amount, as in {"amount": "500.00"}.
	ApprovalAbove map[string]string
}

// Function is a tool with types: one of an [App], or one that is [Configured].
type Function[In, Out any] struct {
	app    *App // nil if it is configured
	name   string
	repeat bool
	schema *jsonschema.Schema // nil unless it follows from In
	// isStored is true of a reversible function, whose result may have come from another release.
	isStored bool
}

// Configured gives types to a tool of the cluster's configuration, or to another worker's function. Out is [Placeholder] if it is held.
func Configured[In, Out any](name string) Function[In, Out] { return Function[In, Out]{name: name} }

// Read makes a tool of a function that changes nothing. It runs at once, and may run again. In is a struct.
func Read[In, Out any](app *App, tool Tool, fn func(context.Context, In) (Out, error)) Function[In, Out] {
	return declare(app, tool, "read", fn, nil)
}

// Reversible makes a tool of a function that runs at once, and is undone unless its workflow commits.
// undo is given the function's result and its input, and may run in any worker.
func Reversible[In, Out any](app *App, tool Tool, fn func(context.Context, In) (Out, error), undo func(context.Context, Out, In) error) Function[In, Out] {
	if undo == nil {
		app.mistakes = append(app.mistakes, fmt.Errorf("%s is reversible, so it needs an undo", tool.Name))
	}
	return declare(app, tool, "reversible", fn, undo)
}

// Irreversible makes a tool of a function that runs only after its workflow has committed, in any worker.
// A [Placeholder] may quote only what Out always has: no pointer, and no field with omitempty.
func Irreversible[In, Out any](app *App, tool Tool, fn func(context.Context, In) (Out, error)) Function[In, Placeholder] {
	return Function[In, Placeholder](declare(app, tool, "irreversible", fn, nil))
}

// Call is [Call] for this function.
func (f Function[In, Out]) Call(ctx context.Context, tx *Tx, input In) (value Out, err error) {
	if f.app != nil {
		if f.app.host == nil {
			return value, fmt.Errorf("sluice: %s was called before its App was started", f.name)
		}
		if err := f.app.host.refused(); err != nil {
			return value, err
		}
	}
	if f.repeat { // the cluster's list has the word of whichever worker started last
		ctx = Repeat(ctx)
	}
	arguments, err := encodeAs(input)
	if err != nil {
		return value, fmt.Errorf("the arguments of %s: %w", f.name, err)
	}
	decodeResult := decode
	if f.isStored {
		decodeResult = decodeStored
	}
	return callAndDecode[Out](ctx, tx, f.name, json.RawMessage(withEmptyMaps(document(arguments), f.schema)), decodeResult)
}

func declare[In, Out any](app *App, t Tool, tier string, fn func(context.Context, In) (Out, error), undo func(context.Context, Out, In) error) Function[In, Out] {
	name := t.Name
	if t.Version > 1 {
		name += fmt.Sprint("-v", t.Version)
	}
	schemaJSON, derived, err := schemaOf[In](t)
	if err != nil {
		app.mistakes = append(app.mistakes, fmt.Errorf("the input of %s: %w", name, err))
	}
	if t.Keyed && t.Unkeyed {
		app.mistakes = append(app.mistakes, fmt.Errorf("%s cannot be both Keyed and Unkeyed", name))
	}
	if t.Decides && tier != "irreversible" {
		app.mistakes = append(app.mistakes, fmt.Errorf("%s is not irreversible, so it cannot decide", name))
	} else if t.Decides {
		tier = "deciding"
	}
	var resultSchema string
	if tier != "read" {
		resultSchema = resultSchemaOf[Out]()
	}
	app.declarations = append(app.declarations, &api.Declaration{Kind: &api.Declaration_Tool{Tool: &api.ToolDeclaration{
		Name: t.Name, Version: uint32(t.Version), Description: t.Description, Tier: tier, SchemaJson: schemaJSON, Resources: t.Resources,
		Keyed: t.Keyed, Unkeyed: t.Unkeyed, RemembersRefusals: t.RemembersRefusals,
		NoResources: t.Resources != nil && len(t.Resources) == 0, NeverRefuses: t.NeverRefuses, MayRefuse: t.MayRefuse,
		UndoLeavesTrace: t.UndoLeavesTrace, Repeat: t.Repeat, Isolation: t.Isolation, ResultSchemaJson: resultSchema,
		ApprovalAbove: thresholds(t.ApprovalAbove),
		ApprovalMs:    t.Approval.Milliseconds(), TimeoutMs: t.Timeout.Milliseconds(), KeyLifetimeMs: t.KeyLifetime.Milliseconds(),
	}}})
	if (t.UndoLeavesTrace != nil) != (tier == "reversible") {
		app.mistakes = append(app.mistakes, fmt.Errorf("%s: a reversible function, and no other, must have UndoLeavesTrace: "+
			"new(true) if a later read or call can tell that it was called and undone, or else new(false)", name))
	}
	if err := checkSendable(reflect.TypeFor[Out](), "result", map[reflect.Type]bool{}); err != nil {
		app.mistakes = append(app.mistakes, fmt.Errorf("%s returns what cannot be sent: %w", name, err))
	}
	encodeResult, limit := encodeAs[Out], maxResultBytes
	if tier == "irreversible" { // whose result is used only as JSON, through a placeholder
		encodeResult = func(result Out) ([]byte, error) { return encode(result) }
	}
	if tier == "irreversible" || tier == "deciding" {
		limit = maxHeldResultBytes
	}
	if app.handlers == nil {
		app.handlers = map[string]handler{}
	}
	app.handlers[name] = func(ctx context.Context, invocation *api.Invocation) ([]byte, error) {
		arguments := []byte(invocation.ArgumentsJson)
		if invocation.Complete {
			if tier != "irreversible" { // Go has no defaults to fill in
				return []byte("null"), nil
			}
			if decode(arguments, new(In)) != nil {
				arguments = withoutPlaceholders(arguments)
			}
		}
		var input In
		if err := decode(arguments, &input); err != nil {
			return nil, refusal{reason: fmt.Sprintf("the arguments do not fit a %T: %v", input, err), unrun: true}
		}
		// After the commit a refusal would be too late.
		if !invocation.Undo && (invocation.Complete || tier != "irreversible") {
			if hole, spelling := respelled(t.Resources, arguments, input); hole != "" {
				return nil, refusal{reason: fmt.Sprintf("%s names a resource of %s, so it must be spelled %s", hole, name, spelling), unrun: true}
			}
		}
		if invocation.Complete {
			return []byte("null"), nil
		}
		if invocation.Undo {
			return runUndo(ctx, invocation, undo, input)
		}
		result, err := fn(ctx, input)
		if err != nil {
			return nil, err
		}
		value, err := encodeResult(result)
		if err != nil {
			lost := resultLost{error: fmt.Errorf("its result is not JSON: %w", err)}
			if undo != nil && value == nil {
				value = encodeForUndo(result)
			}
			if undo != nil {
				lost.forTheUndo = value
			}
			return nil, lost
		}
		return withinLimit(value, limit)
	}
	return Function[In, Out]{app, name, t.Repeat, derived, tier == "reversible"}
}

func runUndo[In, Out any](ctx context.Context, invocation *api.Invocation, undo func(context.Context, Out, In) error, input In) ([]byte, error) {
	var result Out
	if invocation.ResultJson == "" {
		return nil, Refuse(fmt.Sprintf("the undo of %s needs the call's result, which was lost", invocation.Name), nil)
	}
	stored := []byte(invocation.ResultJson)
	err := decodeForUndo(stored, &result)
	if err == nil {
		err = checkNoneLacked(stored, &result)
	}
	if err != nil {
		return nil, Refuse(fmt.Sprintf("the call's result does not fit a %T: %v", result, err), nil)
	}
	return []byte("null"), undo(ctx, result, input)
}

// Start connects as [Dial] does, declares the app's functions to the cluster, and offers to run them. It returns the worker,
// for [Run]. It fails if the cluster refuses, as when a live worker has declared one of the functions differently.
func (a *App) Start(ctx context.Context, config Config) (*Client, error) {
	if err := errors.Join(a.mistakes...); err != nil {
		return nil, fmt.Errorf("sluice: %w", err)
	}
	c, err := Dial(ctx, config)
	if err != nil {
		return nil, err
	}
	h := &host{client: c, declarations: a.declarations, handlers: a.handlers, slots: uint32(max(a.Slots, 0)), busy: map[*stream]int{}}
	c.host.Store(h)
	welcome, err := h.start(ctx)
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("sluice: registering the functions: %w", err)
	}
	c.learnTools(welcome.GetTools())
	a.host = h
	return c, nil
}

// Stop stops taking calls, waits for the functions that are running until ctx ends, and closes the worker.
func (a *App) Stop(ctx context.Context) {
	if a.host != nil {
		a.host.drain(ctx, stopLinger, stopQuiet)
		a.host.client.Close()
	}
}

type invocationKey struct{}

// IdempotencyKey returns the key of the call, or of the undo, that was given ctx. It is the same each time that one is run.
// It is empty in a read.
func IdempotencyKey(ctx context.Context) string {
	invocation, _ := ctx.Value(invocationKey{}).(*api.Invocation)
	return invocation.GetKey()
}

// Refuse returns the error with which a function says no. It promises that the function has changed nothing.
// The workflow gets a [RefusedError] with the reason, and with data as its Body.
func Refuse(reason string, data any) error { return refusal{reason: reason, data: data} }

type refusal struct {
	reason string
	data   any
	unrun  bool // as in api.Return
}

func (r refusal) Error() string { return r.reason }

// RefusalData is for package clienttest.
func (r refusal) RefusalData() any { return r.data }

// Retry returns the error with which a function asks to be run again, no sooner than after.
// It promises that the function has changed nothing, so it is safe without a key.
// From a workflow or its step it reports an outage, such as a model provider's 429, which costs a submitted workflow no try.
func Retry(reason string, after time.Duration) error {
	return retry{cmp.Or(reason, "it asked to be run again"), after}
}

type retry struct {
	reason string
	after  time.Duration
}

func (r retry) Error() string { return r.reason }
