package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"time"

	"sluice/api"
)

// A step's code can read any variable, so its input is not trusted to be complete. But a run works its variables out from
// what it is given: the answers to its calls and questions, and its steps' results. So a step's key covers all of those.
// docs/durable.md has the rules.

// Step runs something slow or costly, usually a model call, and remembers its result for the rest of the attempt.
//
// In a repair, the n-th step with the same name and input returns that result without calling fn, if all that the run has
// been given is unchanged too: its answers, and its other steps' results. Whatever else fn depends on, such as the time,
// must be in input. Both input and result must marshal to JSON without loss.
//
// An error is not remembered. Nor is a step that changes its input, contains another, or during which the run starts a
// call, is given an answer or pauses. Of other steps' results, only those of steps that began together with it may arrive
// during it. A step that several goroutines call with one name and input is not reused.
//
// In a submitted workflow the result is also sent to the cluster, for the next worker if this one dies.
func Step[T any](ctx context.Context, tx *Tx, name string, input any, fn func(context.Context) (T, error)) (T, error) {
	return runStep(ctx, tx, &stepCall{stepIdentity: stepIdentity{name: name}}, input, fn)
}

// PureStep is [Step] for a function that depends on nothing but input. Only the input is compared, so the
// step is reused after an answer has changed, and whichever goroutine comes to it first.
// If fn starts a goroutine that runs a step, give that step fn's own context.
// A pure step is not paid for again after an answer has changed; that gain was not measured. Steps are not pure by default because one
// that uses anything but its input would commit a stale result. Mark a costly step whose input has all that it uses. See
// journal/bugs/stale-step.md.
func PureStep[T any](ctx context.Context, tx *Tx, name string, input any, fn func(context.Context) (T, error)) (T, error) {
	return runStep(ctx, tx, &stepCall{stepIdentity: stepIdentity{name: name, pure: true}}, input, fn)
}

func runStep[T any](ctx context.Context, tx *Tx, s *stepCall, input any, fn func(context.Context) (T, error)) (value T, err error) {
	tx.inProgress.Add(1)
	defer tx.inProgress.Add(-1)
	if s.input, s.inputTypes, err = encodeIdentity(input); err != nil {
		return value, fmt.Errorf("the input of step %s: %w", s.name, err)
	}
	s.fits = func(result []byte) bool { return decode(result, new(T)) == nil }
	result, inGroup, err := tx.beginStep(ctx, s)
	if err != nil {
		return value, err
	}
	if inGroup {
		result = tx.awaitGroup(ctx, s)
	}
	noted := notedStep{name: s.name, input: s.input, afterCalls: s.afterCalls}
	if noted.reused = result != nil && decode(result, &value) == nil; noted.reused { // newer code may want another type
		tx.reuseStep(s, result)
	} else {
		start := time.Now()
		result, err = tx.runStepBody(ctx, s, func(ctx context.Context) (any, error) { return fn(ctx) })
		noted.took = time.Since(start)
		if err != nil {
			return *new(T), err
		}
		text, types, err := encodeIdentity(input)
		tx.endStep(s, result, noted.took, err != nil || text != s.input || types != s.inputTypes)
		// Every run decodes a copy of its own, so all of them see the same value.
		value = *new(T)
		if err := decode(result, &value); err != nil {
			return value, fmt.Errorf("the result of step %s: %w", s.name, err)
		}
	}
	noted.result = result
	tx.noteStep(noted)
	return value, nil
}

type stepIdentity struct {
	name, input, inputTypes string
	pure                    bool
}

// A stepKey names a step's result. With occurrence 0, it names the warning that several goroutines call the step.
type stepKey struct {
	stepIdentity
	occurrence int
	given      [2]uint64 // zero if the step is pure
	follower   bool      // it ended after others of its group
}

// A stepCall is one call of a step. The attempt's lock guards it once it has begun.
type stepCall struct {
	stepIdentity
	key          stepKey
	goroutine    string // which runs it
	reusable     bool
	hasInnerStep bool
	group        *stepGroup // nil if it is pure
	// What earlier runs left: a result that can be reused, or else the record of one that followed others of its group.
	found, followed []byte
	fits            func(result []byte) bool // newer code may want another type
	// The run's counts when it began.
	afterCalls, effects, gifts int
}

// stepUses says how a run has used one name and input.
type stepUses struct {
	count     int
	goroutine string
	reused    bool
}

// given is all that a run has been given so far, in any order.
type given struct {
	gifts    int
	unsummed []gift
	counts   map[[3]string]int
	sum      [2]uint64
}

type gift struct {
	source        [3]string
	value, reason string
	kind          api.Answer_Kind
	status        uint32
}

func (g *given) add(what gift) {
	g.unsummed = append(withRoom(g.unsummed), what)
	g.gifts++
}

func (g *given) digest() [2]uint64 {
	if g.counts == nil {
		g.counts = map[[3]string]int{}
	}
	for _, what := range g.unsummed {
		g.counts[what.source]++
		sum := sha256.Sum256(fmt.Appendf(nil, "%q %d %q %q %d %d", what.source, g.counts[what.source], what.value, what.reason, what.kind, what.status))
		g.sum[0] += binary.BigEndian.Uint64(sum[:])
		g.sum[1] += binary.BigEndian.Uint64(sum[8:])
	}
	g.unsummed = g.unsummed[:0]
	return g.sum
}

// giveAnswer notes that the function is about to see a call's answer.
func (tx *Tx) giveAnswer(c *call) {
	tx.attempt.mu.Lock()
	defer tx.attempt.mu.Unlock()
	a := c.answer
	tx.given.add(gift{[3]string{"call", c.tool, c.arguments}, a.ValueJson, a.Error.GetMessage(), a.Kind, a.GetStatus()})
}

func (s *stepCall) source() [3]string { return [3]string{"step", s.name, s.input} }

func (s *stepCall) gift(result []byte) gift { return gift{source: s.source(), value: string(result)} }

// enclosingStep is the key of the context's value that holds the step in which some code runs.
type enclosingStep struct{}

// beginStep fixes a step's key, and returns the result that an earlier run left under it, if any.
// If it reports inGroup, only [Tx.awaitGroup] can tell.
func (tx *Tx) beginStep(ctx context.Context, s *stepCall) (result []byte, inGroup bool, err error) {
	traceBytes := 32 // which hold the goroutine's name, and a step that is alone needs no more
	if tx.inProgress.Load() > 1 {
		traceBytes = 16 << 10
	}
	goroutine, parent, inStepBody := whereAmI(traceBytes)
	s.goroutine = goroutine
	t := tx.attempt
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stepped = true
	if err := tx.usable(ctx); err != nil {
		return nil, false, err
	}
	// Skipping the outer step would give this one's result to the next one like it. A closure may well
	// use the workflow's context, and then it is not known which of the running steps is the outer one.
	outer, _ := ctx.Value(enclosingStep{}).(*stepCall)
	for _, running := range tx.runningSteps {
		if running == outer || outer == nil && (inStepBody || running.goroutine == parent) {
			running.hasInnerStep = true
		}
	}
	if tx.stepUses == nil {
		tx.stepUses = map[stepIdentity]stepUses{}
	}
	uses := tx.stepUses[s.stepIdentity]
	s.reusable = s.pure || tx.isUnambiguous(s, uses, goroutine)
	uses.count, uses.goroutine = uses.count+1, goroutine
	tx.stepUses[s.stepIdentity] = uses
	s.key = stepKey{stepIdentity: s.stepIdentity, occurrence: uses.count}
	if !s.pure {
		s.key.given = tx.given.digest()
	}
	s.afterCalls, s.effects, s.gifts = len(tx.calls), tx.effectsSoFar(), tx.given.gifts
	if err := tx.usable(ctx); err != nil || !s.reusable {
		return nil, false, err
	}
	if s.found = t.recall(s.key); s.pure {
		return s.found, false, nil
	}
	if key := s.key; s.found == nil {
		key.follower = true
		s.followed = t.recall(key)
	}
	recorded := s.found != nil || s.followed != nil
	uses.reused = uses.reused || recorded
	tx.stepUses[s.stepIdentity] = uses
	tx.joinGroup(s)
	return nil, recorded, nil
}

// isUnambiguous reports whether steps with one name and input can be told apart by their order.
//
// Goroutines A and B each call step "think" with their own closure. In the next run B comes first, and would get
// A's result. So once two goroutines have called such a step, the workflow does not reuse it.
func (tx *Tx) isUnambiguous(s *stepCall, uses stepUses, goroutine string) bool {
	t, warning := tx.attempt, stepKey{stepIdentity: s.stepIdentity}
	if t.recall(warning) != nil {
		return false
	}
	if uses.count == 0 || uses.goroutine == goroutine {
		return true
	}
	t.remember(warning, []byte("true"))
	if uses.reused { // the earlier run had only come to one of them
		t.cancel(api.Errorf(api.Error_UNAVAILABLE, "two goroutines called step %s with one input, and one may have had the other's result", s.name))
	}
	return false
}

// whereAmI names the calling goroutine and the one that started it, and reports whether the caller is within a step's
// function. Only its stack trace tells.
func whereAmI(traceBytes int) (goroutine, parent string, inStepBody bool) {
	trace := make([]byte, traceBytes)
	trace = trace[:runtime.Stack(trace, false)]
	name, _, _ := bytes.Cut(trace, []byte(" [")) // as in "goroutine 17 [running]:"
	_, creation, _ := bytes.Cut(trace, []byte("\ncreated by "))
	creation, _, _ = bytes.Cut(creation, []byte("\n"))
	_, creator, _ := bytes.Cut(creation, []byte(" in ")) // as in "created by main.f in goroutine 16"
	return string(name), string(creator), bytes.Contains(trace, []byte("client.(*Tx).runStepBody"))
}

func (tx *Tx) runStepBody(ctx context.Context, s *stepCall, fn func(context.Context) (any, error)) (result []byte, err error) {
	t := tx.attempt
	t.mu.Lock()
	tx.runningSteps = append(tx.runningSteps, s)
	t.mu.Unlock()
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		tx.runningSteps = slices.DeleteFunc(tx.runningSteps, func(running *stepCall) bool { return running == s })
		if result == nil {
			tx.given.add(gift{source: s.source(), reason: fmt.Sprint(err), kind: api.Answer_FAILED})
		}
	}()
	fresh, err := fn(context.WithValue(ctx, enclosingStep{}, s))
	if err != nil {
		return nil, err
	}
	if result, err = encode(fresh); err != nil {
		return nil, fmt.Errorf("the result of step %s: %w", s.name, err)
	}
	return result, nil
}

func (tx *Tx) reuseStep(s *stepCall, result []byte) {
	tx.attempt.mu.Lock()
	defer tx.attempt.mu.Unlock()
	tx.given.add(s.gift(result))
	if s.group != nil && len(s.group.steps) > 1 {
		s.group.results.add(s.gift(result))
	}
}

// endStep records a new result, if a later run can do without all that happened during the step.
func (tx *Tx) endStep(s *stepCall, result []byte, took time.Duration, inputChanged bool) {
	t := tx.attempt
	t.mu.Lock()
	defer t.mu.Unlock()
	t.slowestStep = max(t.slowestStep, took)
	switch {
	case !s.reusable || inputChanged || s.hasInnerStep || tx.effectsSoFar() != s.effects:
	case s.pure:
		t.remember(s.key, result)
	case tx.given.gifts == s.gifts+s.group.results.gifts:
		tx.rememberInGroup(s, result)
	}
	tx.given.add(s.gift(result))
}

// effectsSoFar counts what a step's body may have done that a repair must do too.
func (tx *Tx) effectsSoFar() int { return len(tx.calls) + len(tx.submissions) + tx.pauses }

// recall returns what an earlier run or worker left under a key, or nil. It is called with t.mu held.
func (t *attempt) recall(key stepKey) []byte {
	a := t.workflow.assignment
	if result := t.steps[key]; result != nil || a == nil {
		return result
	}
	return a.recorded[string(key.digest())]
}

// remember leaves a result for later runs and workers. It is called with t.mu held.
func (t *attempt) remember(key stepKey, result []byte) {
	if t.steps == nil {
		t.steps = map[stepKey][]byte{}
	}
	t.steps[key] = result
	if t.workflow.assignment != nil {
		t.record(key.digest(), result)
	}
}

func (k stepKey) digest() []byte {
	identity := []string{"step", k.name, k.input, k.inputTypes}
	if !k.pure {
		identity = append(identity, fmt.Sprint(k.given, k.follower))
	}
	return digestOf(string(digestOf(identity...)), strconv.Itoa(k.occurrence))
}
