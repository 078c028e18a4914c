package run

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog"
	"sluice/internal/catalog/template"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/frontier"
)

// No name says which records a SQL tool uses, or which columns. So where a write in a database may rest on a snapshot's
// read, the commit makes that read again. The write fails only if the read now finds something else (I52).

// readState is what the last review has made of a snapshot's read on which a write may rest.
type readState int

const (
	// beforeInserts was not made again, since those writes are of records that do not exist. The lane checks that instead.
	beforeInserts readState = iota
	// unchanged has found the same, and is among the lane's steps.
	unchanged
	// outdated has found something else, or cannot be made again.
	outdated
)

// reviewSnapshots makes those reads.
func (t *Attempt) reviewSnapshots(ctx context.Context) error {
	if t.ending.decline != nil {
		t.restedOn = slices.DeleteFunc(t.restedOn, func(read *snapshotRead) bool { return read.state == unchanged })
		return nil
	}
	t.restedOn = nil
	if !t.followsASnapshot(len(t.calls)) {
		return nil
	}
	writes := slices.DeleteFunc(slices.Clone(t.calls), func(c *Call) bool { return !c.counts() || !t.mayOverwriteRows(c) })
	if len(writes) == 0 {
		return nil
	}
	t.reaches = map[string]driver.Reach{}
	for _, read := range t.snapshotReads() {
		var resting []*Call
		for _, c := range writes {
			if read.Call != nil && needsTables(c, read.Call) {
				t.askReach(ctx, c.Tool)
				t.askReach(ctx, read.Tool)
			}
			if t.mayRestOn(c, read) {
				resting = append(resting, c)
			}
		}
		if len(resting) == 0 {
			continue
		}
		var err error
		if read.state, err = t.stateOf(ctx, read, resting); err != nil {
			return err
		}
		t.restedOn = append(t.restedOn, read)
	}
	return nil
}

func (t *Attempt) stateOf(ctx context.Context, read *snapshotRead, writes []*Call) (readState, error) {
	onlyInserts := true
	for _, c := range writes {
		if c.Op != nil && t.bases[c.Resources[0]] == nil {
			if err := t.loadDecided(ctx, c); err != nil {
				return outdated, err
			}
		}
		onlyInserts = onlyInserts && c.Op != nil && len(t.baseValue(c)) == 0
	}
	if onlyInserts {
		return beforeInserts, nil
	}
	if !read.bound || !t.mayValidate(read.Call, writes) {
		return outdated, nil
	}
	err := t.fetchAgain(ctx, read.Call)
	if _, fromService := errors.AsType[readFailure](err); fromService {
		return outdated, nil
	}
	if found, known := t.foundBy(read.Call); !known || found != read.seen.found {
		return outdated, err
	}
	return unchanged, nil
}

// mayValidate is false if a reversible statement may have hidden a change already, or the run cannot have the read's database decide.
func (t *Attempt) mayValidate(read *Call, writes []*Call) bool {
	hides := func(c *Call) bool { return c.reversible != nil && (read.Op == nil || c.isGivenKeyOf(read)) }
	inLane := func(c *Call) bool { return c.counts() && c.Tool.Decider() == read.Tool.Decider() }
	decides := func(c *Call) bool { return c.counts() && c.Tool.Decider() != "" }
	return !slices.ContainsFunc(writes, hides) && (slices.ContainsFunc(t.calls, inLane) || !slices.ContainsFunc(t.calls, decides))
}

// fetchAgain claims nothing and waits for nobody, since the lane will check what it finds.
func (t *Attempt) fetchAgain(ctx context.Context, read *Call) error {
	switch _, known := t.foundBy(read); {
	case known && (read.Op == nil || t.bases[read.Resources[0]].confirmed): // the log's hint may lack another program's write
		return nil
	case read.Op != nil:
		return t.loadDecided(ctx, read)
	case read.Search != nil:
		return t.list(ctx, read)
	}
	result, err := t.readAgain(ctx, read)
	if err == nil {
		t.keepOpaqueRead(t.name(read), &opaqueRead{OpaqueRead: &wire.OpaqueRead{}, result: result, run: t.run})
	}
	return err
}

// unchangedReads returns the snapshots' reads that the lane must validate.
func (t *Attempt) unchangedReads() (reads []*Call) {
	for _, read := range t.restedOn {
		if read.state == unchanged {
			reads = append(reads, read.Call)
		}
	}
	return reads
}

// addUnchangedRecords adds their records to a seal that has the accesses of the run's own calls.
func (t *Attempt) addUnchangedRecords(seal *wire.Seal) {
	for _, read := range t.unchangedReads() {
		if read.Op != nil {
			t.addAccess(seal, read)
			readExactly(seal, read.Resources[0])
		}
	}
}

// askReach has the database say which tables a tool uses. A record's own table is all that its caller can overwrite or see.
func (t *Attempt) askReach(ctx context.Context, tool *catalog.Tool) {
	if _, asked := t.reaches[tool.Name]; asked {
		return
	}
	var reach driver.Reach
	records := tool.Searches
	if records == nil {
		records = tool.Records
		t.unlocked(func() { reach = t.runner.Relay.Reach(ctx, tool) })
	}
	if records != nil {
		name, root := records.Table.Name, reach.Tables[:min(1, len(reach.Tables))]
		reach = driver.Reach{Known: true, Tables: slices.Concat(root, name[len(name)-1:])}
	}
	t.reaches[tool.Name] = reach
}

// mayShareTables is false until a review has asked about both calls.
func (t *Attempt) mayShareTables(a, b *Call) bool {
	first, askedFirst := t.reaches[a.Tool.Name]
	second, askedSecond := t.reaches[b.Tool.Name]
	shared := func(table string) bool { return slices.Contains(second.Tables, table) }
	return askedFirst && askedSecond && (!first.Known || !second.Known || slices.ContainsFunc(first.Tables, shared))
}

func (c *Call) isSQL() bool {
	return c.Tool.Records == nil && c.Tool.Searches == nil && c.Tool.Request != nil && c.Tool.Request.Statement != nil
}

// needsTables reports whether the names of resources cannot settle how a write stands to a read.
func needsTables(c, read *Call) bool {
	return c.Tool.Service.Name == read.Tool.Service.Name && (c.isSQL() || read.isSQL())
}

// mayRestOn reports whether c could overwrite something that the run knows only from a snapshot's read.
func (t *Attempt) mayRestOn(c *Call, read *snapshotRead) bool {
	earlier := func(test func(*Call) bool) bool { return slices.ContainsFunc(t.calls[:c.index], test) }
	hasRead := func(resource string) bool { return earlier(func(e *Call) bool { return t.hasRead(e, resource) }) }
	repeats := func(e *Call) bool {
		return e.counts() && e.apart == nil && e.Op == nil && e.Tool.Name == read.Tool.Name && t.runner.signRead(e.Call) == read.seen.call
	}
	switch {
	case c.index < read.from, c.Op != nil && hasRead(c.Resources[0]):
		return false
	case read.Call == nil:
		return true
	case !needsTables(c, read.Call), !t.mayShareTables(c, read.Call), earlier(repeats), read.Op != nil && hasRead(read.Resources[0]):
		return false
	case c.isSQL() && c.Tool.InLane() && !c.Tool.TouchesPromises() && !read.isSQL(): // it has touches_records = false
		return false
	case c.Op != nil, read.Op != nil && c.isGivenKeyOf(read.Call):
		return true
	case read.isSQL() && read.bound:
		return t.sharesAnUnreadResource(c, read.Call)
	}
	// A run that has picked a row from its snapshot, and has read that row itself, does not depend on the others.
	return !earlier(func(e *Call) bool { return e.opaqueRead() && c.overlaps(e) || t.gotARowOf(e, c) && c.isGivenKeyOf(e) })
}

// sharesAnUnreadResource compares a statement with a SQL read. Any read of one row stands in for a list that had the row.
// But no other SQL stands in for a read of that very row, since it may show other columns.
func (t *Attempt) sharesAnUnreadResource(c, read *Call) bool {
	for _, written := range c.touches() {
		for _, seen := range read.Resources {
			part := max(seen, written) // the narrower
			standsIn := func(e *Call) bool { return part != seen && t.hasRead(e, part) || t.gotARowOf(e, c) && e.hasKeyOf(part) }
			if frontier.Overlap(seen, written) && !slices.ContainsFunc(t.calls[:c.index], standsIn) {
				return true
			}
		}
	}
	return false
}

// gotARowOf reports whether e has read a whole row in a statement's database, and in no table that the statement is known to leave alone.
func (t *Attempt) gotARowOf(e, statement *Call) bool {
	if !e.counts() || e.Op == nil || !statement.isSQL() || e.Tool.Service.Name != statement.Tool.Service.Name || !t.hasRead(e, e.Resources[0]) {
		return false
	}
	reach, name := t.reaches[statement.Tool.Name], e.Tool.Records.Table.Name
	return !reach.Known || slices.Contains(reach.Tables, name[len(name)-1])
}

// hasKeyOf reports whether a resource ends with the key of c's record.
func (c *Call) hasKeyOf(resource string) bool {
	return strings.HasSuffix(resource, strings.TrimPrefix(c.Resources[0], c.Tool.Records.Name))
}

// isGivenKeyOf reports whether a record's key is among a statement's parameters.
func (c *Call) isGivenKeyOf(read *Call) bool {
	params, _ := c.Tool.Request.Statement.Bind(&template.Values{Arguments: c.Arguments}) // Vet reports an error
	records := read.Tool.Records
	segments, _ := records.Table.Segments(strings.TrimPrefix(read.Resources[0], records.Name+"/")) // a bound call's key has them all
	return !slices.ContainsFunc(segments, func(segment string) bool {
		return !slices.ContainsFunc(params, func(param gjson.Result) bool { return param.String() == segment })
	})
}
