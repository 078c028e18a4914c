package run

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog"
	"sluice/internal/catalog/template"
	"sluice/internal/gateway/driver"
	"sluice/internal/txn/frontier"
)

// An overwrite in a database rests on each of its snapshots' reads there (unchanged.go), unless one of these shows that it does not:
//
//   - It can change no table that the read uses, through any cascade or trigger.
//   - Both are SQL, and their resources tell them apart.
//   - It inserts or adds, and is about no key that the read has seen.
//   - The run has made that read itself, or has read the row that it writes.

// askReach has the database say which tables a read uses, or a write may overwrite.
func (t *Attempt) askReach(ctx context.Context, tool *catalog.Tool) {
	if _, asked := t.reaches[tool.Name]; asked {
		return
	}
	reach := driver.Reach{Known: true}
	t.unlocked(func() {
		if tool.Tier != catalog.Read {
			reach = t.runner.Relay.Overwrites(ctx, tool)
		} else if tool.Searches == nil {
			reach = t.runner.Relay.Reach(ctx, tool)
		}
	})
	if records := cmp.Or(tool.Searches, tool.Records); records != nil {
		if tool.Tier == catalog.Read { // it sees only its own table, which may be a partition
			reach = driver.Reach{Known: true, Tables: reach.Tables[:min(1, len(reach.Tables))]}
		}
		reach.Tables = append(slices.Clip(reach.Tables), tableOf(records))
	}
	t.reaches[tool.Name] = reach
}

func (t *Attempt) askWhichAddsCallCode(ctx context.Context) {
	t.callsCode = map[string]bool{}
	for _, c := range t.calls {
		if _, asked := t.callsCode[c.asked.tool]; !asked && c.counts() && c.addsByItsText() {
			var reach driver.Reach
			t.unlocked(func() { reach = t.runner.Relay.Reach(ctx, c.Tool) })
			t.callsCode[c.Tool.Name] = !reach.Known
		}
	}
}

// tableOf names a collection's table. A store without tables keeps each collection apart.
func tableOf(records *catalog.Records) string {
	if records.Table == nil {
		return records.Name
	}
	return records.Table.Name[len(records.Table.Name)-1]
}

// sharedTables returns the tables that c may overwrite and a read may use. That is none until a review has asked about both.
func (t *Attempt) sharedTables(c, read *Call) driver.Reach {
	written, askedWrite := t.reaches[c.Tool.Name]
	used, askedRead := t.reaches[read.Tool.Name]
	switch {
	case !askedWrite || !askedRead:
		return driver.Reach{Known: true}
	case !written.Known:
		return used
	case !used.Known:
		return written
	}
	unused := func(table string) bool { return !slices.Contains(used.Tables, table) }
	return driver.Reach{Known: true, Tables: slices.DeleteFunc(slices.Clone(written.Tables), unused)}
}

func (t *Attempt) mayShareTables(c, read *Call) bool {
	shared := t.sharedTables(c, read)
	return !shared.Known || len(shared.Tables) > 0
}

func (c *Call) isSQL() bool {
	return c.Tool.Records == nil && c.Tool.Searches == nil && c.Tool.Request != nil && c.Tool.Request.Statement != nil
}

// needsTables reports whether the names of resources cannot settle how a write stands to a read.
func needsTables(c, read *Call) bool {
	return c.Tool.Service.Name == read.Tool.Service.Name && (c.isSQL() || read.isSQL() || c.Tool.Deletes())
}

// cascadesInto reports whether the delete of a record may take with it other rows, which a snapshot's read has used.
func (t *Attempt) cascadesInto(c *Call, read *snapshotRead) bool {
	if read.Call == nil || !c.Tool.Deletes() || !t.mayShareTables(c, read.Call) {
		return false
	}
	written, used := t.reaches[c.Tool.Name], t.reaches[read.Tool.Name]
	return !written.Known || slices.ContainsFunc(written.Cascades, func(table string) bool {
		return !used.Known || slices.Contains(used.Tables, table)
	})
}

// mayRestOn reports whether c could overwrite something that the run knows only from a snapshot's read.
func (t *Attempt) mayRestOn(c *Call, read *snapshotRead) bool {
	earlier := func(test func(*Call) bool) bool { return slices.ContainsFunc(t.calls[:c.index], test) }
	hasRead := func(resource string) bool { return earlier(func(e *Call) bool { return t.hasRead(e, resource) }) }
	repeats := func(e *Call) bool {
		return e.counts() && e.apart == nil && e.Op == nil && e.Tool.Name == read.Tool.Name && t.runner.signRead(e.Call) == read.seen.call
	}
	switch {
	case c.index < read.from, c.Op != nil && (hasRead(c.Resources[0]) || read.Call != nil && !read.isSQL()) && !t.cascadesInto(c, read):
		return false
	case read.Call == nil:
		return true
	case !needsTables(c, read.Call), !t.mayShareTables(c, read.Call), earlier(repeats), read.Op != nil && hasRead(read.Resources[0]):
		return false
	case c.sparesRecords() && !read.isSQL(), c.addsByItsText() && !read.hasSeenAKeyOf(c):
		return false
	case c.Op != nil, read.Op != nil && c.isGivenKeyOf(read.Call):
		return true
	case read.isSQL() && read.bound:
		return t.sharesAnUnreadResource(c, read.Call, read.seen.values)
	}
	// A run that has picked a row from its snapshot, and has read that row itself, does not depend on the others.
	return !earlier(func(e *Call) bool {
		return e.opaqueRead() && c.overlaps(e) || t.gotASharedRow(e, c, read.Call) && c.isGivenKeyOf(e)
	})
}

// sharesAnUnreadResource compares a statement with a SQL read. Any read of one row stands in for a list that had the row.
// But only the whole row stands in for a read of that very row, since other SQL may show other columns.
func (t *Attempt) sharesAnUnreadResource(c, read *Call, values seenValues) bool {
	byNames, shared := t.namesCanTellApart(c, read), t.sharedTables(c, read)
	for _, written := range orEverything(c.touches(), byNames) {
		for _, seen := range orEverything(read.Resources, byNames) {
			part := written
			if frontier.Overlap(seen, written) {
				part = max(seen, written) // the narrower
			} else if byNames && !(familyOf(written) == familyOf(seen) && values.showOtherKey(written, seen)) {
				continue
			}
			fromList := keyIn(part) != keyIn(seen)
			standsIn := func(e *Call) bool {
				other := func(table string) bool { return table != tableOf(e.Tool.Records) }
				got := t.gotASharedRow(e, c, read) && e.hasKeyOf(part)
				return fromList && (got || t.hasRead(e, part)) || got && shared.Known && !slices.ContainsFunc(shared.Tables, other)
			}
			if !slices.ContainsFunc(t.calls[:c.index], standsIn) {
				return true
			}
		}
	}
	return false
}

// namesCanTellApart is true of resources of one family, such as account/ann and account/bob. Different families count too,
// unless the database knows of a table that both use, or the read names records, which no statement may.
func (t *Attempt) namesCanTellApart(c, read *Call) bool {
	inFamily := func(seen string) bool {
		return slices.ContainsFunc(c.touches(), func(written string) bool { return familyOf(written) == familyOf(seen) })
	}
	isUsed := func(table string) bool { return slices.Contains(t.reaches[read.Tool.Name].Tables, table) }
	isRecord := func(seen string) bool {
		records, _ := t.runner.View.Catalog().RecordsOf(seen)
		return records != nil && !c.sparesRecords()
	}
	return slices.ContainsFunc(read.Resources, inFamily) ||
		!slices.ContainsFunc(t.reaches[c.Tool.Name].Tables, isUsed) && !slices.ContainsFunc(read.Resources, isRecord)
}

func orEverything(resources []string, byNames bool) []string {
	if len(resources) == 0 && !byNames {
		return []string{""}
	}
	return resources
}

func familyOf(resource string) string {
	family, _, _ := strings.Cut(resource, "/")
	return family
}

func keyIn(resource string) string { return resource[len(familyOf(resource)):] }

// sparesRecords reports whether c is a statement with touches_records = false.
func (c *Call) sparesRecords() bool { return c.isSQL() && c.Tool.InLane() && !c.Tool.TouchesPromises() }

// gotASharedRow is gotARowOf for a table that a snapshot's read may have used.
func (t *Attempt) gotASharedRow(e, statement, read *Call) bool {
	used := t.reaches[read.Tool.Name]
	return t.gotARowOf(e, statement) && (!used.Known || slices.Contains(used.Tables, tableOf(e.Tool.Records)))
}

// gotARowOf reports whether e has read a whole row in a statement's database, and in no table that the statement is known to leave alone.
func (t *Attempt) gotARowOf(e, statement *Call) bool {
	if !e.counts() || e.Op == nil || !statement.isSQL() || e.Tool.Service.Name != statement.Tool.Service.Name || !t.hasRead(e, e.Resources[0]) {
		return false
	}
	reach := t.reaches[statement.Tool.Name]
	return !reach.Known || slices.Contains(reach.Tables, tableOf(e.Tool.Records))
}

// hasKeyOf reports whether a resource ends with the key of c's record.
func (c *Call) hasKeyOf(resource string) bool {
	return strings.HasSuffix(resource, strings.TrimPrefix(c.Resources[0], c.Tool.Records.Name))
}

// isGivenKeyOf reports whether a record's key is among a statement's parameters.
func (c *Call) isGivenKeyOf(read *Call) bool {
	params := parametersOf(c.Call)
	return !slices.ContainsFunc(read.keySegments(), func(segment string) bool {
		return !slices.ContainsFunc(params, func(param gjson.Result) bool { return param.String() == segment })
	})
}

// keySegments returns the values of the key columns of c's record.
func (c *Call) keySegments() []string {
	records := c.Tool.Records
	key := strings.TrimPrefix(c.Resources[0], records.Name+"/")
	if records.Table == nil {
		return []string{key}
	}
	segments, _ := records.Table.Segments(key) // a bound call's key has them all
	return segments
}

func parametersOf(c *catalog.Call) []gjson.Result {
	if c.Tool.Request == nil || c.Tool.Request.Statement == nil {
		return nil
	}
	params, _ := c.Tool.Request.Statement.Bind(&template.Values{Arguments: c.Arguments}) // Vet reports an error
	return params
}
