package relay

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// An audit compares a database with the log's tail, and tells the log what the database lacks: see package txn/losses.
// Every gateway audits each server that it reaches, so none has to be chosen, and the loss of one costs nothing.

const (
	auditPoll = 20 * time.Millisecond
	// lostAtOnce bounds the effects that one command parks.
	lostAtOnce = 1024
)

// confirm tells the log of a statement that a database has committed outside its lane. That precedes the job's report.
func (d *delivery) confirm(answer driver.Answer) {
	if answer.Kind != driver.Done || answer.Server == "" {
		return
	}
	effect := d.job.Effects[0]
	payload, _ := (&wire.Payload{Tool: d.call.Tool.Name, Arguments: d.call.Arguments}).MarshalVT() // it has no field that could fail
	d.config.Log.Send(&wire.Command{Body: &wire.Command_Confirmed{Confirmed: &wire.Confirmed{
		Workflow: effect.Workflow, Databases: []string{d.service.Name}, Server: answer.Server, Payload: payload, Undo: effect.Undo,
		Key: d.call.Key, KeyEndsWallMs: d.firstGiven.Add(d.keyLifetime() - d.service.ClockError).UnixMilli(),
	}}})
}

// HearLastStatements takes the log's Tail.LastStatements.
func (c *Relay) HearLastStatements(last []*wire.Reach) { c.lastStatements.Store(last) }

// occasion is what an audit is made for. Each statement from another server is a new occasion for every gateway. Otherwise:
//
//	a primary commits A's statement, and dies     the other gateways audit its standby, which lacks that
//	A's gateway logs the statement                it cannot reach the standby, so nobody finds the loss
type occasion struct {
	place
	foreignStatement uint64 // the id of the newest
}

func (c *Relay) occasionOf(database string) occasion {
	o := occasion{place: c.placeOf(database)}
	last, _ := c.lastStatements.Load().([]*wire.Reach)
	for _, r := range last {
		if r.Database == database && r.Server != o.server {
			o.foreignStatement = max(o.foreignStatement, r.Number)
		}
	}
	return o
}

// auditIfMoved follows a command that tells of a server's commits. Its successor may have been audited before the tail had those.
func (c *Relay) auditIfMoved(database, server string) {
	if c.placeOf(database).server != server {
		c.audited.Delete(database)
	}
}

// AuditDatabases audits each database on each new occasion, and whenever a request has found it to differ from the log.
// found is told of each audit that finds something missing. It returns when ctx ends.
func (c *Relay) AuditDatabases(ctx context.Context, found func(database string, lost int)) {
	for round := 1; c.Sleep(ctx, auditPoll) == nil; round++ {
		for _, name := range c.databases() {
			now := c.occasionOf(name)
			if now.server == "" {
				continue
			}
			if round%int(proveEvery/auditPoll) == 0 {
				c.tendDatabase(ctx, name)
			}
			if last, _ := c.audited.Swap(name, now); last == now {
				continue
			}
			lost, err := c.audit(ctx, name)
			if err != nil {
				c.audited.Delete(name)
				_ = c.Sleep(ctx, 2*firstBackoff) // the loop's own pause notices the end
				continue
			}
			c.cleared.Store(name, now.server)
			if lost > 0 {
				found(name, lost)
			}
		}
	}
}

// databases names the services that can be audited, in order.
func (c *Relay) databases() (names []string) {
	for name, d := range c.latest.Load().config.Drivers {
		if _, ok := d.(driver.Replicated); ok {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// databaseClient reaches one of those, under the latest configuration.
type databaseClient struct {
	*retryLoop
	driver.Replicated
}

func (c *Relay) database(name string) (databaseClient, error) {
	e := &retryLoop{Relay: c.latest.Load()}
	replicated, ok := e.config.Drivers[name].(driver.Replicated)
	if !ok {
		return databaseClient{}, api.Errorf(api.Error_NOT_FOUND, "the configuration has no database named %.100q", name)
	}
	e.aim(e.config.Catalog.Services[name])
	return databaseClient{e, replicated}, nil
}

// formerly returns a client that reads what the database has committed under one of its names.
func (db databaseClient) formerly(name string) databaseClient {
	renamable, ok := db.driver.(driver.Renamable)
	if ok {
		db.Replicated = renamable.Formerly(name)
	}
	e, service := &retryLoop{Relay: db.Relay}, *db.service
	e.aim(db.service)
	service.Name, e.service = name, &service
	return databaseClient{e, db.Replicated}
}

// errorOf returns nil for Done.
func (db databaseClient) errorOf(answer driver.Answer) error {
	if answer.Kind == driver.Done {
		return nil
	}
	return db.failed(true, "%s", strings.TrimPrefix(answer.Reason, "service "+db.service.Name+": "))
}

// reaches returns how far the database has got in each of this cluster's lanes.
func (db databaseClient) reaches(ctx context.Context) ([]*wire.Reach, error) {
	lanes, answer := db.Progress(ctx, db.deadline())
	return db.ownLanes(lanes), db.errorOf(answer)
}

// ownLanes picks this cluster's lanes out of a database's.
func (e *retryLoop) ownLanes(lanes map[string]driver.Progress) (reaches []*wire.Reach) {
	for _, name := range slices.Sorted(maps.Keys(lanes)) {
		own, ours := strings.CutPrefix(name, e.config.Cluster+"/")
		cut := strings.LastIndex(own, "/")
		if incarnation, err := strconv.ParseUint(own[cut+1:], 10, 64); ours && cut > 0 && err == nil {
			reaches = append(reaches, &wire.Reach{Database: e.service.Name, Lane: own[:cut], Incarnation: incarnation, Number: lanes[name].Number})
		}
	}
	return reaches
}

// auditor is one audit, which goes from the tail's newest page to its oldest.
type auditor struct {
	databaseClient
	asked *wire.Audit
	loss  *wire.Lacking
	last  uint64 // the newest entry that it compares
	// doubted has the servers whose oldest statement so far is lost.
	doubted []*wire.Reach
	// whole has those of which the last page had statements, and none that is lost.
	whole []*wire.Reach
	// unsure has the intents that may only have read this participant, since the configuration no longer says whose their writes were.
	// They count only if it has lost something else.
	unsure []uint64
	// named has the keys of the lost statements. One that was delivered twice is in the tail twice, and must be made only once.
	named map[string]bool
}

// audit returns how many entries it has found to be lost, of which earlier audits may have named some.
func (c *Relay) audit(ctx context.Context, name string) (lost int, err error) {
	db, err := c.database(name)
	if err != nil {
		return 0, err
	}
	return db.auditAllNames(ctx)
}

// auditAllNames audits once more if the tail has grown before a loss was logged. That loss has lowered the floor, and it bars further commits. Otherwise:
//
//	an audit asks the log     A commits, and a restore loses that     the audit names all but A, and no request finds the database behind
func (db databaseClient) auditAllNames(ctx context.Context) (lost int, err error) {
	a := db.newAuditor()
	if lost, err = a.run(ctx); err != nil || len(a.loss.Ids)+len(a.loss.Behind) == 0 {
		return lost, err
	}
	again := db.newAuditor()
	if reply, err := again.askLog(ctx); err != nil || reply.Last == a.last {
		return lost, err
	}
	return again.run(ctx)
}

func (db databaseClient) newAuditor() *auditor {
	name := db.service.Name
	return &auditor{databaseClient: db, asked: &wire.Audit{Database: name}, loss: &wire.Lacking{Database: name}, named: map[string]bool{}}
}

// run begins with the names that the database has had before, whose commits are the older ones.
func (a *auditor) run(ctx context.Context) (lost int, err error) {
	// The log is asked first, or all that is committed between the two questions would seem lost.
	reply, err := a.askLog(ctx)
	if err == nil { // and the timeline is checked next, so that it is at least that of all those commits
		err = a.errorOf(a.checkTimeline(ctx))
	}
	if err != nil || reply.Last == 0 && len(reply.Contested)+len(reply.Floor.GetReaches())+len(reply.Floor.GetFormer()) == 0 {
		return 0, err
	}
	for _, former := range reply.Floor.GetFormer() {
		older, err := a.formerly(former.Database).auditAllNames(ctx)
		if err != nil {
			return 0, err
		}
		lost += older
	}
	newer, err := a.compare(ctx, reply)
	return lost + newer, err
}

// compare is given the log's first answer.
func (a *auditor) compare(ctx context.Context, reply *wire.AuditReply) (lost int, err error) {
	a.last, a.asked.Before, a.asked.Server = reply.Last, reply.Last+1, a.Server()
	if a.asked.Reaches, err = a.reaches(ctx); err != nil {
		return 0, err
	}
	floor := reply.Floor
	if len(a.asked.Reaches) == 0 && len(floor.GetReaches())+len(floor.GetStatements()) > 0 {
		if a.asked.Reaches, err = a.reachesAfterProof(ctx, floor); err != nil {
			return 0, err
		}
	}
	a.loss.Has = &wire.Floor{Reaches: slices.DeleteFunc(slices.Clone(a.asked.Reaches), func(r *wire.Reach) bool { return r.Number == 0 })}
	if err := a.checkContested(ctx, reply.Contested); err != nil {
		return 0, err
	}
	for _, statement := range floor.GetStatements() {
		statement.Databases = []string{a.service.Name}
	}
	answered, err := a.askAboutStatements(ctx, floor.GetStatements())
	if err != nil {
		return 0, err
	}
	for {
		if reply, err = a.askLog(ctx); err != nil {
			return 0, err
		}
		if reply.Page == nil {
			a.checkFloor(floor, answered)
			a.checkForgotten(reply.Forgotten)
			if len(a.loss.Behind) > 0 {
				a.loss.Ids = append(a.loss.Ids, a.unsure...)
			}
			return len(a.loss.Ids), a.report(ctx)
		}
		if err := a.checkPage(ctx, reply.Page); err != nil {
			return 0, err
		}
	}
}

// reachesAfterProof asks again of a database that has shown no lane. A driver must know of the floor to tell that a dump is awaited.
func (a *auditor) reachesAfterProof(ctx context.Context, floor *wire.Floor) ([]*wire.Reach, error) {
	if proof := a.Prove(ctx, a.deadline(), a.bindFloor(floor)); proof.Kind == driver.Retry {
		return nil, a.errorOf(proof)
	}
	return a.reaches(ctx)
}

func (a *auditor) askLog(ctx context.Context) (*wire.AuditReply, error) {
	return a.askAudit(ctx, wire.Copy(a.asked))
}

func (c *Relay) askAudit(ctx context.Context, audit *wire.Audit) (*wire.AuditReply, error) {
	reply, err := c.do(ctx, &wire.Command{Body: &wire.Command_Query{Query: &wire.Query{Body: &wire.Query_Audit{Audit: audit}}}})
	return reply.GetAudit(), err
}

// checkContested compares the verdicts that the database has with the log's, where a count cannot show that they are the same.
func (a *auditor) checkContested(ctx context.Context, contested []*wire.Confirmed) error {
	contested = slices.DeleteFunc(slices.DeleteFunc(contested, a.mayLack), a.hasAnothersLane)
	numbers, applied := map[string][]uint64{}, map[string]map[uint64]bool{}
	for _, c := range contested {
		lane := a.laneName(c.Lane, c.Incarnation)
		numbers[lane] = append(numbers[lane], c.Number)
	}
	for _, lane := range slices.Sorted(maps.Keys(numbers)) {
		var answer driver.Answer
		if applied[lane], answer = a.Applied(ctx, a.deadline(), lane, numbers[lane]); answer.Kind != driver.Done {
			return a.errorOf(answer)
		}
	}
	for _, c := range contested {
		switch has, known := applied[a.laneName(c.Lane, c.Incarnation)][c.Number]; {
		case known && !has && !c.Surplus:
			a.loss.Ids = append(a.loss.Ids, c.Place)
		case has && c.Surplus && (len(c.Steps) == 0 || a.wrote(c)):
			a.loss.Surplus = append(a.loss.Surplus, c.ReachIn(a.service.Name))
		default:
			continue
		}
		a.noteBehind(c.ReachIn(a.service.Name))
	}
	return nil
}

// checkFloor reports all of the floor that the database lacks, whether or not the tail still has that. No request could pass otherwise.
func (a *auditor) checkFloor(floor *wire.Floor, answered map[string]bool) {
	for _, r := range floor.GetReaches() {
		if a.asked.MayLack(r) {
			a.noteBehind(r)
		}
	}
	for _, c := range floor.GetStatements() {
		if found, asked := answered[c.Key]; found || !asked {
			continue
		}
		a.loss.Keys = append(a.loss.Keys, c.Key)
		if !a.named[c.Key] {
			a.loss.Behind = with(a.loss.Behind, &wire.Reach{Database: a.service.Name, Server: c.Server})
		}
	}
}

// do logs a command, and fails if its reply is an error.
func (c *Relay) do(ctx context.Context, command *wire.Command) (*wire.Reply, error) {
	reply, err := c.config.Log.Do(ctx, command)
	if reply.GetError() != nil {
		return nil, reply.Error
	}
	return reply, err
}

func (a *auditor) checkPage(ctx context.Context, page *wire.TailPage) error {
	entries := page.Decode()
	entries = entries[:min(uint64(len(entries)), a.asked.Before-page.First)]
	a.asked.Before = page.First
	answered, err := a.askAboutStatements(ctx, entries)
	if err != nil {
		return err
	}
	var whole, lossy []*wire.Reach // the servers of this page's statements
	for i, c := range slices.Backward(entries) {
		r := c.ReachIn(a.service.Name)
		found, asked := answered[c.Key]
		switch {
		case !a.mayLack(c):
		case c.IsIntent() && c.Lane != a.service.Name && a.wrote(c) && a.isOutdated(c):
			a.unsure = append(a.unsure, page.First+uint64(i))
		case c.IsIntent() && a.wrote(c):
			a.loss.Ids = append(a.loss.Ids, page.First+uint64(i))
			a.noteBehind(r)
		case c.Lane == a.service.Name: // it only read, but its lane cannot go on
			a.noteBehind(r)
		case asked && found:
			whole, a.doubted = with(whole, r), without(a.doubted, r)
			if has := a.loss.Has; len(has.Statements) < wire.FloorStatements {
				has.Statements = append(has.Statements, c.Mark())
			}
		case asked:
			if !a.named[c.Key] {
				a.loss.Ids, a.named[c.Key] = append(a.loss.Ids, page.First+uint64(i)), true
			}
			lossy, a.doubted = with(lossy, r), with(a.doubted, r)
		}
	}
	// A standby loses only its primary's last commits, but those reach the log a little out of order. So two whole pages end the search.
	for _, r := range whole {
		if r.In(lossy) == nil && r.In(a.whole) != nil {
			a.asked.Reaches = append(a.asked.Reaches, r)
		}
	}
	a.whole = slices.DeleteFunc(whole, func(r *wire.Reach) bool { return r.In(lossy) != nil })
	return nil
}

func with(list []*wire.Reach, r *wire.Reach) []*wire.Reach { return append(without(list, r), r) }

func without(list []*wire.Reach, r *wire.Reach) []*wire.Reach {
	known := r.In(list)
	return slices.DeleteFunc(list, func(other *wire.Reach) bool { return other == known })
}

func (a *auditor) mayLack(c *wire.Confirmed) bool {
	return slices.Contains(c.Databases, a.service.Name) && a.asked.MayLack(c.ReachIn(a.service.Name))
}

// hasAnothersLane reports whether the database has more of an intent's lane than this log ever gave out. A copy of the cluster
// has then used those numbers, so their verdicts are of other intents.
func (a *auditor) hasAnothersLane(c *wire.Confirmed) bool {
	return c.Issued != 0 && c.ReachIn(a.service.Name).In(a.asked.Reaches).GetNumber() > c.Issued
}

// askAboutStatements says, by their keys, whether the database has those that it may lack. One that it may have forgotten counts as there.
func (a *auditor) askAboutStatements(ctx context.Context, entries []*wire.Confirmed) (map[string]bool, error) {
	answered := map[string]bool{}
	var keys []driver.Key
	for _, c := range entries {
		if !c.IsIntent() && a.mayLack(c) {
			answered[c.Key], keys = true, append(keys, driver.Key{Name: c.Key, EndsWallMs: c.KeyEndsWallMs})
		}
	}
	if len(answered) == 0 {
		return nil, nil
	}
	unanswered, answer := a.Unanswered(ctx, a.deadline(), keys)
	for _, key := range unanswered {
		answered[key] = false
	}
	return answered, a.errorOf(answer)
}

// wrote reports whether an intent has written to the database, or may have. A participant that was only read has no record of it.
func (a *auditor) wrote(c *wire.Confirmed) bool {
	steps, err := a.partOf(c)
	return err != nil || slices.ContainsFunc(steps, func(step *wire.Step) bool {
		return step.Op == nil && step.Result == nil || step.Op != nil && record.Writes(step.Op) || step.Reservation != wire.Reservation_UNRESERVED
	})
}

func (a *auditor) isOutdated(c *wire.Confirmed) bool {
	_, err := a.bindLost(c)
	return err != nil
}

// partOf returns an intent's steps, but for those that are known to be another database's.
func (db databaseClient) partOf(c *wire.Confirmed) ([]*wire.Step, error) {
	var decoded wire.Steps
	err := decoded.UnmarshalVT(c.Steps)
	return slices.DeleteFunc(c.Pass.Select(decoded.Steps), func(step *wire.Step) bool {
		owner := db.config.Catalog.ServiceOf(step.Route())
		return owner != db.service.Name && (slices.Contains(c.Databases, owner) || slices.Contains(c.Others, owner))
	}), err
}

func (a *auditor) noteBehind(r *wire.Reach) {
	r.Number = r.In(a.asked.Reaches).GetNumber()
	a.loss.Behind = with(a.loss.Behind, r)
}

// checkForgotten is given the reaches of the dropped pages that the database may be short of. A participant may merely
// have been read since, and so counts only if it has lost something that the tail still has. The log knows better: see losses/older.go.
// A database that has lost statements, and has none of the tail's, may lack those of any earlier server.
func (a *auditor) checkForgotten(forgotten []*wire.Reach) {
	hasNoStatement := len(a.doubted)+len(a.loss.Keys) > 0 && len(a.loss.Has.Statements) == 0
	for _, r := range forgotten {
		if r.Lane == a.service.Name || r.In(a.doubted) != nil || r.Lane == "" && hasNoStatement {
			a.noteBehind(r)
		}
	}
}

// report names the oldest entries first, and lowers the floor last. So an audit that is cut short leaves no gap that a request could pass.
func (a *auditor) report(ctx context.Context) error {
	slices.Sort(a.loss.Ids)
	a.loss.Server = a.asked.Server
	if len(a.loss.Ids)+len(a.loss.Behind) > 0 && len(a.loss.Has.Statements) == 0 {
		var err error
		if a.loss.Blank, err = a.isBlank(ctx); err != nil {
			return err
		}
	}
	var parts []*wire.Lacking
	for ids := range slices.Chunk(a.loss.Ids, lostAtOnce) {
		parts = append(parts, &wire.Lacking{Database: a.loss.Database, Server: a.loss.Server, Ids: ids, Blank: a.loss.Blank})
	}
	if n := len(parts); n > 0 {
		last := parts[n-1]
		last.Behind, last.Keys, last.Surplus, last.Has = a.loss.Behind, a.loss.Keys, a.loss.Surplus, a.loss.Has
	} else if len(a.loss.Behind) > 0 {
		parts = append(parts, a.loss)
	}
	for _, loss := range parts {
		if _, err := a.do(ctx, &wire.Command{Body: &wire.Command_Lacking{Lacking: loss}}); err != nil {
			return fmt.Errorf("logging a loss: %w", err)
		}
	}
	return nil
}
