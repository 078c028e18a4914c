package run

import (
	"cmp"
	"math"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/catalog/placeholder"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/overlap"
	"sluice/internal/txn/record"
)

// tag stands for an answer: a keyed hash of its value above two bits that give its kind.
// Every success of a blind tool is 0.
type tag uint64

const (
	okTag tag = 1 + iota
	refusedTag
	failedTag
)

// invalidTag is the failure of a call that the configuration does not allow. Another version may.
const invalidTag = failedTag | 1<<2

func (t tag) kind() tag { return t & 3 }

// stands reports whether the workflow was told that the call was made.
func (c *Call) stands() bool { return c.invalid == nil && c.told.kind() < refusedTag }

// need is a fact without which a call has no answer.
type need int

const (
	needNothing       need = iota
	needBase               // the record's committed value, from any leader
	needConfirmedBase      // the same, through the log
	needRehearsal          // what a database makes of the run's earlier writes
	needOpaqueRead
	needConfirmedOpaqueRead
	needListing // or the values of the records in it
	needPendingCall
	needWorkerCheck // of a held call's arguments
)

// base is a record's committed value.
type base struct {
	*wire.Base
	// confirmed says that it came through the log, or from a decider, while the attempt was open. A refusal may
	// end a workflow without ever being validated, so it must rest on a confirmed fact.
	confirmed bool
	signed    bool // the worker has its receipt
}

// opaqueRead is the result of an opaque read.
type opaqueRead struct {
	*wire.OpaqueRead
	result            *wire.Result
	confirmed, signed bool
	run               uint32 // the last that has used it, or 0 if none has yet
}

// evaluate derives a call's answer from the facts, and from what the earlier calls were told.
func (t *Attempt) evaluate(c *Call) (*api.Answer, need) {
	if c.invalid != nil {
		return failed(c.invalid), needNothing
	}
	if err := cmp.Or(t.checkDecider(c), t.checkRechecks(c), t.checkSnapshots(c)); err != nil {
		return failed(err), needNothing
	}
	switch {
	case c.Tool.Records != nil:
		return t.evaluateRecord(c)
	case c.Search != nil:
		return t.evaluateSearch(c)
	case c.Tool.Tier == catalog.Read:
		return t.evaluateOpaqueRead(c)
	case c.Tool.Held():
		return t.evaluateHeld(c)
	default:
		return t.evaluatePendingCall(c)
	}
}

func (t *Attempt) evaluateRecord(c *Call) (*api.Answer, need) {
	c.refusedByService = c.reversible != nil && t.result(c).GetKind() == wire.Result_REFUSED
	if c.refusedByService {
		return t.evaluateRefusedEntry(c)
	}
	b := t.bases[c.Resources[0]]
	if b == nil && t.needsNoBase(c) {
		if c.Blind() {
			return blindAnswer(), needNothing
		}
		return ok(nil), needNothing
	}
	if b == nil && c.reversible == nil {
		return nil, needBase
	}
	// The run that was approved may have been a repair, which has the balances. Without them:
	//
	//	a repair's credit is refused by its gateway, and it asks     after the yes, the adopted run is refused by the service, in other words
	//	its effects differ, so it asks again                         after that yes it is repaired, and all begins again
	if b == nil && t.adopted && t.pendingCall(c) == nil {
		return nil, needConfirmedBase
	}
	if b != nil {
		value := t.valueBefore(c, b)
		_, isRefused := record.Apply(value, c.Op)
		isRefused = isRefused || c.Unexpected(value)
		switch {
		case isRefused && !b.confirmed:
			return nil, needConfirmedBase
		case isRefused && t.restsOnAGuess(c), t.declinesOnAGuess(c), t.keepsMisguessing(c):
			return nil, needRehearsal
		case isRefused && c.Expects():
			return refused(c.Tool.Records.Document(value), "%s is refused: %s is not as expected", c.Tool.Name, b.Resource), needNothing
		case isRefused && !record.HasNumber(value, c.Op) && c.Op.Scale > 0:
			return unfit(api.Errorf(api.Error_INVALID, "%s needs a number of at most 18 digits with %d decimal places, and %s of %s is none",
				c.Tool.Name, c.Op.Scale, c.Op.Field, b.Resource)), needNothing
		case isRefused && c.Op.Scale > 0 && record.ExceedsUnits(value, c.Op):
			return unfit(api.Errorf(api.Error_INVALID, "%s would take %s of %s past %s, the most that an add with %d decimal places can count: "+
				"change it with a get and a put", c.Tool.Name, c.Op.Field, b.Resource, record.FormatUnits(math.MaxInt64, c.Op.Scale), c.Op.Scale)), needNothing
		case isRefused && !record.HasNumber(value, c.Op):
			return unfit(api.Errorf(api.Error_INVALID, "%s needs a 64-bit integer, and %s of %s is none: declare the scale of a numeric column, keep amounts as integers, "+
				"or change them with a get and a put", c.Tool.Name, cmp.Or(c.Op.Field, "the value"), b.Resource)), needNothing
		case isRefused:
			return refused([]byte("false"), "%s on %s is refused: the value is out of bounds", c.Tool.Name, b.Resource), needNothing
		case c.Op.Kind == wire.Op_GET:
			return ok(c.Tool.Records.Document(value)), needNothing
		case c.Op.Kind == wire.Op_CHECK:
			answer := ok([]byte("true"))
			if !t.sealed {
				answer.Headroom = t.headroom(c, value)
			}
			return answer, needNothing
		case c.Blind():
			return blindAnswer(), needNothing
		}
	}
	if c.reversible != nil && t.result(c) == nil {
		if failure := t.followsUncoveredDebit(c, b); failure != nil && c.Op.Delta < 0 {
			return failure, needNothing
		}
		return nil, needPendingCall
	}
	// An add shows no value, which is why it commutes.
	return ok(nil), needNothing
}

// valueBefore lets a call see its run's own writes.
func (t *Attempt) valueBefore(c *Call, b *base) []byte {
	value := b.Value
	for _, earlier := range t.calls[:c.index] {
		if earlier.stands() && earlier.Op != nil && earlier.Resources[0] == b.Resource {
			value, _ = record.Apply(t.asStored(earlier, value), earlier.Op)
		}
	}
	return t.asStored(c, value)
}

// overtakes fails a request that would reach its service now, ahead of an
// earlier effect of the run on the same resource, which is held until the commit.
func (t *Attempt) overtakes(c *Call, request *catalog.Call) *api.Answer {
	for _, earlier := range t.calls[:c.index] {
		held := earlier.stands() && earlier.Tool.Tier != catalog.Read && earlier.Tool.Tier != catalog.Reversible
		if held && t.meets(request, earlier) && !request.Tool.Commutes(earlier.Tool) {
			return failed(api.Errorf(api.Error_INVALID, "%s cannot see the effect of call %d, %s, which is held until the commit: call it first",
				request.Tool.Name, earlier.index, earlier.Tool.Name))
		}
	}
	return nil
}

// meets goes only by names for a read, since the lane judges a SQL read in its place among the run's writes.
func (t *Attempt) meets(request *catalog.Call, earlier *Call) bool {
	return overlap.Any(request.Resources, earlier.Resources) ||
		request.Tool.Tier != catalog.Read && isSQL(request.Tool) && goByTables(request, earlier.Call) && t.sharesATable(request.Tool, earlier.Tool)
}

func (t *Attempt) evaluateOpaqueRead(c *Call) (*api.Answer, need) {
	if failure := t.overtakes(c, c.Call); failure != nil {
		return failure, needNothing
	}
	l := t.opaqueReads[t.name(c)]
	switch {
	case l == nil:
		return nil, needOpaqueRead
	case l.result.Kind != wire.Result_DONE && !l.confirmed && len(c.Resources) > 0:
		return nil, needConfirmedOpaqueRead
	}
	l.run = t.run
	return resultAnswer(c.Call, l.result), needNothing
}

func (t *Attempt) evaluatePendingCall(c *Call) (*api.Answer, need) {
	if failure := t.overtakes(c, c.reversible); failure != nil {
		return failure, needNothing
	}
	result := t.result(c)
	if result == nil {
		return nil, needPendingCall
	}
	return resultAnswer(c.reversible, result), needNothing
}

func (t *Attempt) evaluateHeld(c *Call) (*api.Answer, need) {
	if err := cmp.Or(t.checkReferences(c), t.checkGoesFirst(c)); err != nil {
		return failed(err), needNothing
	}
	switch misfit, known := t.misfitOf(c); {
	case !known:
		return nil, needWorkerCheck
	case misfit != nil:
		return failed(misfit), needNothing
	}
	answer := &api.Answer{OrderIndependent: true}
	if c.reversible != nil {
		var n need
		if answer, n = t.evaluatePendingCall(c); answer.GetKind() != api.Answer_OK {
			return answer, n
		}
		if c.Tool.Draws() {
			return drawnAnswer(c, t.result(c)), needNothing
		}
		// Now the workflow can still be told. After the commit the effect could only be parked.
		if err := c.CheckHold(t.pendingCall(c).Result.Value); err != nil {
			failure := api.Errorf(api.Error_SERVICE_FAILED, "%v", err)
			// Such a hold can rarely be undone, so an SDK's own retry would wait out its deadline behind that undo, and hide this error.
			failure.Retryable = t.id.Grant != 0
			return failed(failure), needNothing
		}
		answer.Tag = uint64(okTag)
	}
	answer.Kind, answer.ValueJson = api.Answer_HELD, `"`+placeholder.For(t.placeholderPrefix(), c.index)+`"`
	return answer, needNothing
}

func drawnAnswer(c *Call, draw *wire.Result) *api.Answer {
	if id := catalog.DrawnID(draw.Value); id != nil {
		return ok(id)
	}
	return failed(api.Errorf(api.Error_INVALID, "%s has drawn no id: its draws must name a serial or identity column", c.Tool.Name))
}

func resultAnswer(call *catalog.Call, result *wire.Result) *api.Answer {
	answer := ok(result.WholeValue())
	if result.Kind != wire.Result_DONE {
		answer = refused(result.Value, "%s", cmp.Or(result.Reason, "an operator gave it up"))
		if result.Status != 0 {
			answer.Status = new(result.Status)
		}
	}
	switch {
	case call.Tool.Service.Driver != catalog.DriverWorker, answer.Error != nil:
	case len(result.Value) == 0, result.Reason != "":
		answer.Lost = cmp.Or(result.Reason, "an operator said so, and gave no result")
	}
	// No reversible call is, since a new call earlier in the run may undo it: see futile.go.
	answer.OrderIndependent = len(call.Resources) == 0 && call.Tool.Tier == catalog.Read
	return answer
}

// toolKind tells an SDK whether a second call like c would double a change.
func toolKind(c *Call, answer *api.Answer) api.Answer_ToolKind {
	switch {
	case answer.Kind != api.Answer_OK && answer.Kind != api.Answer_HELD:
		return api.Answer_TOOL_KIND_UNSPECIFIED
	case c.Search != nil || c.Tool.Tier == catalog.Read:
		return api.Answer_READS
	}
	return api.Answer_CHANGES
}

func ok(value []byte) *api.Answer { return tagged(api.Answer_OK, okTag, value) }

func refused(value []byte, format string, args ...any) *api.Answer {
	answer := tagged(api.Answer_REFUSED, refusedTag, value)
	answer.Error = api.Errorf(api.Error_REFUSED, format, args...)
	return answer
}

func failed(err *api.Error) *api.Answer {
	return &api.Answer{Kind: api.Answer_FAILED, Error: err, Tag: uint64(failedTag)}
}

func tagged(kind api.Answer_Kind, bits tag, value []byte) *api.Answer {
	answer := &api.Answer{Kind: kind, ValueJson: "null"}
	if len(value) > 0 {
		answer.ValueJson = string(value)
	}
	answer.Tag = uint64(bits)
	return answer
}
