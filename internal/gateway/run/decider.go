package run

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/catalog/template"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/loops"
	"sluice/internal/txn/overlap"
	"sluice/internal/txn/record"
)

// A run that uses a database, a store that decides or a deciding call commits only if that
// decider accepts it (txn/intent.go). Here are the gateway's obligations towards a decider: to
// allow only one, or databases (joint.go) and one call (promise.go),
// to tell it the run's steps, and to learn from a verdict that sends the run back.

// verdicts is what an attempt has learned from the verdicts that sent it back.
type verdicts struct {
	stale, busy int
	blocked     time.Duration                 // how long it has waited after busy verdicts, but not for its share of the lane
	misguessed  int                           // the stale verdicts and the reviews that only showed what the run's own writes had stored, as far as is known
	unrepeated  int                           // the rehearsals whose value a verdict did not find again, though the records were as the run had seen them
	findings    map[[sha256.Size]byte]finding // by Attempt.history

	neverLate    map[string]bool // the collections whose writes its promise must prepare, or allTables
	whyNeverLate string
	lateFirst    bool            // a preparation has asked for that
	metHeld      map[string]bool // the records of which it has needed units that promises held
}

// finding is what a decider found in a record after a run's earlier writes. It can differ from what those
// writes said: a database rounds 1.005 to 1.01, fills in a default, or runs a trigger that changes another row.
type finding struct {
	value     []byte
	rehearsed bool
	// proven holds the different values found while the records were known to be as the run had seen them.
	proven [][]byte
}

// decided reports whether a record belongs to a service that decides.
func (rn *Runner) decided(resource string) bool {
	records, _ := rn.View.Catalog().RecordsOf(resource)
	return records != nil && !records.Account && records.Service.Decides
}

// counts reports whether a call is part of its run's footprint.
func (c *Call) counts() bool { return c.invalid == nil && c.told.kind() != failedTag }

// ordersWith reports whether two held calls must reach their services in the order in which they were made.
func (c *Call) ordersWith(other *Call) bool {
	return overlap.Any(c.Resources, other.Resources) || c.OrderingKey != "" && c.OrderingKey == other.OrderingKey
}

// checkDecider fails a call that would give its run a second decider, or a deciding call that cannot go first.
func (t *Attempt) checkDecider(c *Call) *api.Error {
	decider := c.Tool.Decider()
	if decider == "" {
		return nil
	}
	if c.Tool.Decides && len(c.References) > 0 {
		return api.Errorf(api.Error_INVALID, "%s decides the commit, so it is sent first and cannot reference another call's result", c.Tool.Name)
	}
	if earlier := t.overtaken(c); earlier != nil {
		return api.Errorf(api.Error_INVALID, "%s is applied at the commit, so it would overtake call %d, %s, which has the same order "+
			"and is sent afterwards: call it first, or give the two tools the same tier", c.Tool.Name, earlier.index, earlier.Tool.Name)
	}
	if earlier := t.sameNotification(c); earlier != nil {
		return api.Errorf(api.Error_INVALID, "%s would repeat the notification of call %d, and PostgreSQL sends only one of those: "+
			"give each its own payload, or make the tool irreversible", c.Tool.Name, earlier.index)
	}
	for _, earlier := range t.calls[:c.index] {
		if !earlier.counts() {
			continue
		}
		switch {
		case c.Tool.Joins(earlier.Tool), c.Tool.Decides && earlier.Tool.DecidedInLane(), earlier.Tool.Decides && c.Tool.DecidedInLane():
		case earlier.Tool.Decider() == decider && !c.Tool.Decides:
			return nil
		case earlier.Tool.Decider() != "":
			return api.Errorf(api.Error_INVALID, "%s needs %s to decide the commit, but since call %d that is up to %s, and a "+
				"workflow can have only one decider, beside PostgreSQL databases if that is a call; use another workflow, "+
				"or make one of the two reversible or give it a hold",
				c.Tool.Name, decider, earlier.index, earlier.Tool.Decider())
		case c.Tool.Decides && earlier.Tool.Held() && earlier.stands() && c.ordersWith(earlier):
			return api.Errorf(api.Error_INVALID, "%s decides the commit, so it would be sent before call %d, %s, which it must follow: call it first",
				c.Tool.Name, earlier.index, earlier.Tool.Name)
		}
	}
	return nil
}

// overtaken returns an earlier call that a statement in a lane must follow and cannot, or nil.
func (t *Attempt) overtaken(c *Call) *Call {
	if c.OrderingKey == "" || !c.Tool.InLane() {
		return nil
	}
	for _, earlier := range t.calls[:c.index] {
		if earlier.stands() && earlier.OrderingKey == c.OrderingKey && !earlier.Tool.InLane() {
			return earlier
		}
	}
	return nil
}

// sameNotification returns an earlier call with which the database would merge c, or nil.
func (t *Attempt) sameNotification(c *Call) *Call {
	if !c.Tool.OnlyNotifies() {
		return nil
	}
	params := func(of *Call) []gjson.Result {
		params, _ := c.Tool.Request.Statement.Bind(&template.Values{Arguments: of.Arguments}) // Vet reports an error
		return params
	}
	sameText := func(a, b gjson.Result) bool { return a.String() == b.String() }
	own := params(c)
	for _, earlier := range t.calls[:c.index] {
		if earlier.stands() && earlier.Tool.Name == c.Tool.Name && slices.EqualFunc(params(earlier), own, sameText) {
			return earlier
		}
	}
	return nil
}

// loadDecided reads a record from its decider. The log is not asked, since other programs may have written the
// record. The position only tells the log which of its hints are newer, so one that is a little old will do.
func (t *Attempt) loadDecided(ctx context.Context, c *Call) error {
	position := t.runner.View.Status().GetEpoch()
	if had := t.bases[c.Resources[0]]; had != nil {
		position = max(position, had.Position)
	}
	loaded, err := t.loadFromService(ctx, c, position)
	if err == nil {
		t.bases[loaded.Resource] = &base{Base: loaded, confirmed: true}
	}
	return err
}

// checkRechecks fails a reversible call that could change the answer of an earlier SQL read. The call is in
// the database before the commit, so the read could not be checked there, and the call might overwrite
// what another program has written since the read.
func (t *Attempt) checkRechecks(c *Call) *api.Error {
	if c.reversible == nil || c.reversible.Tool.IsDraw {
		return nil
	}
	for _, read := range t.calls[:c.index] {
		if !read.counts() || !read.Tool.Rechecked || read.Tool.Service.Name != c.reversible.Tool.Service.Name {
			continue
		}
		if read.overlaps(c) || len(read.Resources) == 0 || len(c.reversible.Resources) == 0 {
			return api.Errorf(api.Error_INVALID, "%s takes effect at once and could change what call %d, %s, read, which the commit "+
				"could then not check against other programs' writes; make the read afterwards, or have the tools changed: a "+
				"bufferable statement, or resources that do not overlap",
				c.Tool.Name, read.index, read.Tool.Name)
		}
	}
	return nil
}

func (t *Attempt) sealedOpaqueRead(c *Call) *wire.OpaqueRead {
	l := t.opaqueReads[t.name(c)].OpaqueRead
	if !c.Tool.Rechecked {
		return l
	}
	return &wire.OpaqueRead{Resources: l.Resources, Since: l.Since, Rechecked: true}
}

// addDecider names a reviewed run's decider in its seal, if it has one, and returns the call of each step.
func (t *Attempt) addDecider(ctx context.Context, seal *wire.Seal) (calls []*Call) {
	if t.sawOneMoment() {
		return nil
	}
	for _, a := range seal.Records {
		a.MetHeld = t.verdicts.metHeld[a.Base.Resource]
	}
	if seal.Decline != nil {
		return t.addDeclineDecider(ctx, seal)
	}
	calls = t.deciderCalls()
	steps := t.steps(seal, calls)
	t.spareSeenTables(calls, steps)
	t.askHindrancesOfShortcuts(ctx, calls, steps)
	switch i := slices.IndexFunc(t.calls, func(c *Call) bool { return c.counts() && c.Tool.Decides }); {
	case i < 0:
		t.nameDecider(seal, calls, steps)
	case len(calls) == 0:
		seal.Decider = &wire.Decider{Kind: wire.Decider_CALL, Service: t.calls[i].Tool.Service.Name}
	default:
		prepares := t.chooseForms(ctx, seal, calls, steps)
		t.askHindrancesOfReads(ctx, calls, steps)
		t.nameDecider(seal, calls, steps)
		seal.Decider.ReadCollections = readCollections(calls)
		seal.Decider.CallMs = max(1, t.calls[i].Tool.Service.Timeout.Milliseconds())
		seal.Decider.Prepares, seal.Decider.LateFirst = prepares, prepares && t.needsLateFirst(seal)
	}
	return calls
}

// deciderCalls returns the calls that are a decider's steps.
// Opaque reads and the listings of searches come first, because they saw none of the run's buffered writes.
// One that follows a write comes a second time, in its place.
func (t *Attempt) deciderCalls() (calls []*Call) {
	reads := t.unchangedReads()
	for _, c := range t.calls {
		switch {
		case !c.counts() || c.Tool.Decider() == "" || c.Tool.Decides:
		case c.Op != nil, c.Tool.Held() && c.stands():
			calls = append(calls, c)
		case c.Tool.Rechecked:
			reads = append(reads, c)
			if t.readsAfterAWrite(c) {
				calls = append(calls, c)
			}
		}
	}
	return append(reads, calls...)
}

func (t *Attempt) steps(seal *wire.Seal, calls []*Call) *wire.Steps {
	var steps wire.Steps
	for i, c := range calls {
		if c.Op == nil && slices.Contains(calls[:i], c) {
			steps.Steps = append(steps.Steps, t.stepInPlace(seal, c))
		} else {
			steps.Steps = append(steps.Steps, t.step(seal, c))
		}
	}
	return &steps
}

// readsAfterAWrite reports whether c is a search or a SQL read that follows one of its run's writes in the same database.
// Any write counts, whatever its resources, since only the lane knows what its triggers and foreign keys do.
func (t *Attempt) readsAfterAWrite(c *Call) bool {
	return c.Tool.Rechecked && c.Tool.Service.HasLane &&
		slices.ContainsFunc(t.calls[:c.index], func(earlier *Call) bool { return earlier.writesToDeciderOf(c) && !earlier.Tool.OnlyNotifies() })
}

// stepInPlace has the database make such a read after those writes, and compare its result with the run's answer. Otherwise:
//
//	the run deletes an order, whose lines go with it     it sums the lines, which are still there, and mails that sum
func (t *Attempt) stepInPlace(seal *wire.Seal, c *Call) *wire.Step {
	if c.Search != nil {
		return t.searchInPlace(c)
	}
	step := t.step(seal, c)
	step.InPlace = true
	return step
}

// nameDecider has the service of the steps' calls decide a seal, if there are any steps.
func (t *Attempt) nameDecider(seal *wire.Seal, calls []*Call, steps *wire.Steps) {
	if len(calls) == 0 {
		return
	}
	service := calls[0].Tool.Service
	if !service.HasLane {
		steps.KeyForm = t.runner.Relay.KeyFormFor(service)
	}
	seal.Decider = &wire.Decider{Kind: wire.Decider_STORE, Service: service.Name, Steps: encode(steps), KeptRoutes: steps.KeptRoutes()}
	if service.HasLane {
		seal.Decider.Kind = wire.Decider_LANE
		t.nameDatabases(seal, calls)
	}
}

func (t *Attempt) step(seal *wire.Seal, c *Call) *wire.Step {
	if c.Search != nil {
		return t.searchStep(c)
	}
	if c.Op == nil {
		step := &wire.Step{Payload: t.payload(c)}
		if c.Tool.Tier == catalog.Read {
			step.Result = t.opaqueReads[t.name(c)].result
		}
		return step
	}
	step := &wire.Step{Resource: c.Resources[0], Op: c.opAsTold()}
	if t.bases[step.Resource] == nil {
		return step // a blind write
	}
	before := t.valueBefore(c, t.bases[step.Resource])
	_, isInteger := record.Operand(before, c.Op)
	switch {
	case step.Op.Kind == wire.Op_GET, c.Expects():
		step.Exact, step.Before = true, before
	case c.Op.Kind == wire.Op_PUT && c.Tool.Records.Table.OmitsColumns(c.Op.Value) && !t.followsAPut(c):
		step.Exact, step.Before = true, before // on another row it might have been unfit
		if len(before) > 0 {
			readExactly(seal, step.Resource)
		}
	case !replaces(c.Op):
		if !isInteger || strings.Contains(c.Op.Field, ".") || t.restsOnAbsence(step.Op, before) {
			step.Exact, step.Before = true, before
			readExactly(seal, step.Resource)
		}
	}
	return step
}

// readExactly has the log treat a run as one that read a record's value, and so give its repair a claim.
func readExactly(seal *wire.Seal, resource string) {
	for _, a := range seal.Records {
		if a.Base.Resource == resource && !record.Exact(a.Ops) {
			a.Ops = slices.Insert(a.Ops, 0, &wire.Op{Kind: wire.Op_GET})
		}
	}
}

// takeVerdict acts on the verdict, if any, that sent a seal back. The attempt still has the bases that it sealed with.
func (t *Attempt) takeVerdict(ctx context.Context, reply *wire.Reply, steps []*Call) error {
	v := reply.Stale.Verdict
	var c *Call
	if step := int(v.GetStep()); step >= 1 && step <= len(steps) {
		c = steps[step-1]
	}
	switch v.GetKind() {
	case wire.Verdict_STALE:
		return t.takeStale(ctx, v, reply.Bases, c, steps)
	case wire.Verdict_BUSY:
		if v.Readiness == wire.Readiness_NEEDED && t.noteNeverLate(c, v.Reason) {
			return nil
		}
		if v.Readiness == wire.Readiness_LATE_FIRST && !t.verdicts.lateFirst {
			t.verdicts.lateFirst = true
			return nil
		}
		return t.awaitUnlocked(ctx, v, c, steps)
	}
	return nil
}

// takeStale is given the call whose step was stale, or nil if the decider did not say.
func (t *Attempt) takeStale(ctx context.Context, v *wire.Verdict, fresh []*wire.Base, c *Call, steps []*Call) error {
	if c != nil && t.noteOverwritten(c, v.Overwrote) {
		return nil
	}
	t.verdicts.stale++
	if t.verdicts.stale >= loops.MaxStaleVerdicts {
		culprit := "what it read"
		if c != nil {
			culprit = fmt.Sprintf("the answer to call %d, %s,", c.index, c.Tool.Name)
		}
		return recurring{api.Errorf(api.Error_OVERLOADED, "%s had changed each of the %d times that workflow %q was to commit: "+
			"another program keeps writing it, or it depends on the clock", culprit, t.verdicts.stale, t.id.Workflow)}
	}
	for _, read := range steps {
		if read.Op == nil && read.Tool.Tier == catalog.Read && (c == nil || c == read) {
			delete(t.opaqueReads, t.name(read))
		}
	}
	t.forgetListings((*wire.Search).GetDecided) // the verdict names only the first step that is stale
	if c == nil || c.Op == nil {
		return nil
	}
	history, wrote := t.history(c)
	if !wrote {
		return nil // the record itself has changed, and its new value is in the reply
	}
	known, changed := t.newsOf(c, fresh)
	if !known || !changed {
		t.verdicts.misguessed++
	}
	// What the decider made of another value must not be filed under this one, to which the record may return:
	//
	//	the run adds 1 to 50, and the decider finds 81     the record is 50 again, and a repair is told that 50 + 1 is 81
	if (changed || !c.Tool.Service.HasLane) && !t.followsFromHistory(c, fresh) {
		return nil
	}
	before := t.verdicts.findings[history]
	found := finding{value: v.Found, proven: before.proven}
	isFound := func(value []byte) bool { return bytes.Equal(value, v.Found) }
	if t.followsFromHistory(c, fresh) && !slices.ContainsFunc(found.proven, isFound) {
		found.proven = append(found.proven, v.Found)
		if before.rehearsed && !isFound(before.value) { // with a fresh id in a write, no history comes twice
			t.verdicts.unrepeated++
		}
	}
	if max(len(found.proven), t.verdicts.unrepeated) > loops.MaxFindings && t.varies(ctx, c) {
		return api.Errorf(api.Error_REFUSED_AT_COMMIT, "call %d, %s, reads %s after the workflow's own writes, which leave another value "+
			"each time, as a default of now() or a sequence does; read it in a later workflow", c.index, c.Tool.Name, c.Resources[0])
	}
	t.verdicts.keep(history, found)
	return nil
}

// followsFromHistory reports whether what a decider found at c is known to follow from c's history, and from nobody else's
// write. fresh has the records as the decider had them. That the run started from the same values as an earlier run proves nothing:
//
//	the run sees 0, adds 1 and reads 1      another workflow puts 5, and the decider finds 6
//	the repair sees 5, adds 1 and reads 6   another workflow puts 0, and the decider finds 1
//	the repair sees 0 again                 another workflow puts 7, and the decider finds 8
func (t *Attempt) followsFromHistory(c *Call, fresh []*wire.Base) bool {
	if !c.Tool.Service.HasLane && t.followsAPut(c) {
		return true
	}
	unchanged := func(c *Call) bool {
		known, changed := t.newsOf(c, fresh)
		return known && !changed
	}
	return unchanged(c) && !slices.ContainsFunc(t.calls[:c.index], func(earlier *Call) bool {
		return earlier.writesToDeciderOf(c) && !unchanged(earlier)
	})
}

// newsOf reports whether a verdict has shown c's record, and if so whether that has changed since the run saw it.
func (t *Attempt) newsOf(c *Call, fresh []*wire.Base) (known, changed bool) {
	if c.Op == nil {
		return false, false // a statement may read any row
	}
	sealed := t.bases[c.Resources[0]]
	for _, b := range fresh {
		// The log repeats a base that the verdict left out.
		if sealed != nil && b.Resource == sealed.Resource && b.State == wire.Base_KNOWN && b.Position > sealed.Position {
			return true, !bytes.Equal(b.Value, sealed.Value)
		}
	}
	return false, false
}

// history is a digest of all that a record's value at a call is known to depend on: the run's
// earlier writes on the decider, and the values of the records that those and the call itself use.
func (t *Attempt) history(c *Call) (digest [sha256.Size]byte, wrote bool) {
	var text []byte
	for _, earlier := range t.calls[:c.index] {
		if !earlier.writesToDeciderOf(c) {
			continue
		}
		wrote = true
		written := []byte(earlier.Arguments)
		if earlier.Op != nil { // the decider sees no other argument, and a request id among them may differ in each run
			written = append(encode(earlier.Op), earlier.Resources[0]...)
		}
		text = fmt.Appendf(text, "%q %q %q\n", earlier.Tool.Name, written, t.baseValue(earlier))
	}
	return sha256.Sum256(fmt.Appendf(text, "%q %q", c.Resources[0], t.baseValue(c))), wrote
}

func (t *Attempt) baseValue(c *Call) []byte {
	if c.Op == nil || t.bases[c.Resources[0]] == nil {
		return nil
	}
	return t.bases[c.Resources[0]].Value
}

// asStored returns what the decider has been seen to hold in c's record just before c, or else predicted.
// Either is only a guess until the decider has checked it.
func (t *Attempt) asStored(c *Call, predicted []byte) []byte {
	if len(t.verdicts.findings) == 0 || c.Tool.Decider() == "" {
		return predicted
	}
	history, _ := t.history(c)
	if found, ok := t.verdicts.findings[history]; ok {
		return found.value
	}
	return predicted
}

// awaitUnlocked waits here, and not in the lane, for another program to give up its lock. c is the call that met
// the lock, or nil. The relay can watch only a record's own row, so the waits for a statement or a trigger are bounded by their sum.
// A slow workflow that waits for its share of the lane is in a queue that moves, and only its deadline bounds that.
func (t *Attempt) awaitUnlocked(ctx context.Context, v *wire.Verdict, c *Call, steps []*Call) error {
	if len(steps) == 0 {
		return nil
	}
	service := cmp.Or(c, steps[0]).Tool.Service
	if !v.AwaitsShare && t.verdicts.blocked >= service.RetryTimeout {
		waiter := "the commit"
		if c != nil {
			waiter = c.Tool.Name
		}
		message := fmt.Sprintf("service %s: %s has been kept waiting for longer than retry_timeout: %s", service.Name, waiter, v.Reason)
		return &api.Error{Code: api.Error_SERVICE_FAILED, Message: message, Retryable: true}
	}
	t.verdicts.busy++
	var resource string
	if c != nil && c.Op != nil {
		resource = c.Resources[0]
	}
	began := t.runner.Clock.Now()
	locked := resource
	if resource != "" && v.Readiness == wire.Readiness_HELD { // its row has no lock to watch, and its next seal waits in the log
		note(&t.verdicts.metHeld, resource, true)
		resource = ""
	}
	if v.AwaitsShare {
		locked = ""
	}
	err := t.awaitLock(ctx, locked, service.RetryTimeout, func(most time.Duration) (err *api.Error) {
		t.unlocked(func() { err = t.runner.Relay.AwaitUnlocked(ctx, service, resource, t.verdicts.busy, most) })
		return err
	})
	if !v.AwaitsShare {
		t.verdicts.blocked += t.runner.Clock.Now().Sub(began)
	}
	if ctx.Err() != nil {
		return unavailable(ctx.Err())
	}
	return err
}
