package traces

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/overlap"
	"sluice/internal/txn/table"
)

const (
	// SweepEveryUs is how often Sweep must be called.
	SweepEveryUs = 60_000_000
	// inMemoryUs is far longer than a caller waits before it tries an id again.
	inMemoryUs = 120_000_000
	rowBytes   = 128 // in memory, apart from its names and lists
	// maxListed bounds each list of a row.
	maxListed = 4096
)

// Archive keeps rows on disk until they expire.
type Archive interface {
	KeepTrace(row *wire.TraceRow, expiresUs int64)
	Trace(workflow string) *wire.TraceRow
}

// Table is the traces and the known answers of each workflow id.
type Table struct {
	log     *cluster.State
	rows    *table.Table[string, wire.TraceRow, *wire.TraceRow] // by workflow
	known   overlap.Index[string]                               // the workflows, by the resources of their known answers
	archive Archive
}

// Load opens the table, whose prefix is 'V'.
func Load(set *table.Set, log *cluster.State, archive Archive) *Table {
	tr := &Table{log: log, rows: table.Resident[string, wire.TraceRow](set, 'V'), known: overlap.NewIndex[string](), archive: archive}
	for row := range tr.rows.All() {
		tr.index(row)
	}
	return tr
}

// Empty reports whether no row is in memory.
func (tr *Table) Empty() bool { return tr.rows.Len() == 0 }

// Know takes the answers that a run has had before a call whose undo would leave a trace. No other workflow has changed them.
func (tr *Table) Know(workflow string, answers []*wire.Told) {
	if len(answers) == 0 {
		return
	}
	tr.change(workflow, func(row *wire.TraceRow) {
		for _, told := range answers {
			if !touches(row, told) && !knows(row, told) && len(row.Known) < maxListed {
				row.Known = append(row.Known, wire.Copy(told))
			}
		}
	})
}

// KnowFromSnapshot is Know for the answers of a workflow's snapshot. The log may not have heard of that workflow yet, so the row counts as in use now.
func (tr *Table) KnowFromSnapshot(workflow string, answers []*wire.Told) {
	if tr.Know(workflow, answers); len(answers) > 0 {
		tr.rows.Edit(workflow).UndoneUs = tr.log.ClockUs
	}
}

// Leave takes a call that leaves a trace, and is about to be undone.
func (tr *Table) Leave(workflow string, c *wire.PendingCall) {
	tr.change(workflow, func(row *wire.TraceRow) {
		row.UndoneUs = tr.log.ClockUs
		row.Routes, row.Resources = union(row.Routes, wire.PayloadRoute(c.Payload)), union(row.Resources, c.Resources...)
		if len(row.Resources) > maxListed {
			row.Resources = []string{""} // which overlaps all
		}
		if c.UndoTarget != 0 {
			row.Undone = cluster.KeepLast(row.Undone, wire.Copy(undoneOf(c)), maxListed)
		} else if undo := undoOf(c); undo != 0 {
			row.Undos = cluster.KeepLast(row.Undos, undo, maxListed)
		}
	})
}

// KnowsAnswers reports whether Changed has anything to do.
func (tr *Table) KnowsAnswers() bool { return !tr.known.Empty() }

// Changed takes the resources that a workflow has committed a change to.
func (tr *Table) Changed(resources ...string) {
	for _, workflow := range slices.Compact(slices.Sorted(tr.known.Find(resources...))) {
		tr.change(workflow, func(row *wire.TraceRow) {
			row.Known = slices.DeleteFunc(row.Known, func(told *wire.Told) bool { return overlap.Any(told.Resources, resources) })
		})
	}
}

// CheckAnswers says why a run may not commit, decline or pause on its reads and refusals, or returns nil.
func (tr *Table) CheckAnswers(workflow string, answers []*wire.Told) *api.Error {
	if len(answers) == 0 {
		return nil
	}
	row := tr.get(workflow)
	for _, told := range answers {
		if touches(row, told) && !knows(row, told) {
			return mayHaveSeen(row, "and "+toolOf(told.Route)+" has since given an answer that may show the trace of that")
		}
	}
	return nil
}

func mayHaveSeen(row *wire.TraceRow, how string) *api.Error {
	tool := row.Tool
	if len(row.Routes) > 0 {
		tool = toolOf(row.Routes[0])
	}
	err := api.Errorf(api.Error_SERVICE_FAILED, "workflow %q cannot go on, because its call of %s has been undone, %s (undo_leaves_trace). "+
		"Start a workflow with another id, and with arguments that the service has not seen", row.Workflow, tool, how)
	err.Retryable = false
	return err
}

// End takes the end of an id's last open attempt. After a final outcome no attempt can follow.
func (tr *Table) End(workflow string, final bool) {
	if row := tr.rows.Get(workflow); row != nil && !touchesAll(row) && (final || len(row.Routes) == 0) {
		tr.drop(row)
	}
}

// Sweep moves to the archive, for the rest of outcome_memory, the traces of the ids that are no longer being tried.
// Their answers cease to be known, since nothing watches their resources any more.
func (tr *Table) Sweep(isOpen func(workflow string) bool) {
	for _, row := range tr.idleFor(inMemoryUs, isOpen) {
		tr.drop(row)
		archived, expiresUs := wire.Copy(row), row.UndoneUs+inMemoryUs+tr.log.Settings.OutcomeMemoryUs
		archived.Known = nil
		tr.archive.KeepTrace(archived, expiresUs)
		tr.log.TracesArchivedUntilUs = max(tr.log.TracesArchivedUntilUs, expiresUs)
	}
}

// idleFor returns, in order, the rows whose workflows have neither undone a call nor been found open for some time.
func (tr *Table) idleFor(us int64, isOpen func(workflow string) bool) (idle []*wire.TraceRow) {
	var old []string
	for row := range tr.rows.All() {
		if tr.log.ClockUs-row.UndoneUs > us {
			old = append(old, row.Workflow)
		}
	}
	slices.Sort(old)
	for _, workflow := range old {
		if isOpen(workflow) {
			tr.rows.Edit(workflow).UndoneUs = tr.log.ClockUs
		} else {
			idle = append(idle, tr.rows.Get(workflow))
		}
	}
	return idle
}

func touches(row *wire.TraceRow, told *wire.Told) bool {
	return touchesAll(row) || slices.Contains(row.GetRoutes(), told.Route) || overlap.Any(row.GetResources(), told.Resources)
}

func knows(row *wire.TraceRow, told *wire.Told) bool {
	return slices.ContainsFunc(row.Known, func(known *wire.Told) bool { return known.Digest == told.Digest })
}

// digestOf returns a digest of rest and of what an accepted call's result has at some paths, or 0 if there is nothing to take.
func digestOf(rest uint64, result *wire.Result, paths []string) uint64 {
	if len(paths) == 0 || len(result.GetValue()) == 0 || result.Kind != wire.Result_DONE {
		return 0
	}
	undo := binary.BigEndian.AppendUint64(nil, rest)
	for _, value := range gjson.GetManyBytes(result.Value, paths...) {
		undo = append(append(undo, value.Raw...), 0)
	}
	digest := sha256.Sum256(undo)
	return binary.BigEndian.Uint64(digest[:]) | 1
}

func toolOf(route string) string { return strings.TrimPrefix(route, wire.ToolRoute("")) }

func union(names []string, more ...string) []string {
	for _, name := range more {
		if !slices.Contains(names, name) {
			names = append(names, strings.Clone(name))
		}
	}
	return names
}

// get reads the disk only in a cluster that has archived a trace within outcome_memory.
func (tr *Table) get(workflow string) *wire.TraceRow {
	row := tr.rows.Get(workflow)
	if row == nil && tr.log.ClockUs < tr.log.TracesArchivedUntilUs {
		return tr.archive.Trace(workflow)
	}
	return row
}

// change brings an id's row into memory, or starts one, and edits it.
func (tr *Table) change(workflow string, edit func(*wire.TraceRow)) {
	row := tr.rows.Edit(workflow)
	if row != nil {
		tr.unindex(row)
	} else {
		workflow = strings.Clone(workflow)
		archived := tr.get(workflow)
		row = tr.rows.Insert(workflow)
		if archived != nil {
			wire.Overwrite(row, wire.Copy(archived))
		}
		row.Workflow = workflow
	}
	edit(row)
	tr.index(row)
}

func (tr *Table) drop(row *wire.TraceRow) {
	tr.unindex(row)
	tr.rows.Delete(row.Workflow)
}

func (tr *Table) index(row *wire.TraceRow) {
	tr.log.CountKept(row.Workflow, sizeOf(row))
	for _, told := range row.Known {
		tr.known.Add(row.Workflow, told.Resources...)
	}
}

func (tr *Table) unindex(row *wire.TraceRow) {
	tr.log.CountKept(row.Workflow, -sizeOf(row))
	for _, told := range row.Known {
		tr.known.Remove(row.Workflow, told.Resources...)
	}
}

func sizeOf(row *wire.TraceRow) int {
	lists := wire.TraceRow{Routes: row.Routes, Resources: row.Resources, Undos: row.Undos, Undone: row.Undone, Known: row.Known}
	return rowBytes*(1+len(row.Known)+len(row.Undone)) + len(row.Workflow) + len(row.Tool) + lists.SizeVT()
}
