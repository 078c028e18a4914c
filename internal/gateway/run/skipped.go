package run

import (
	"context"
	"fmt"
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/txn/overlap"
)

// maxSkipped bounds the work of checkSkipped.
const maxSkipped = 1000

// checkSkipped refuses a run that has answered a model's call as a repeat, although the call may have been meant:
//
//	the model adds a crate, and checks out     it adds a pallet, and checks out     the pallet is never paid for
//
// Only the gateway knows the resources of each call, so it keeps this rule for every adapter and for MCP.
func (t *Attempt) checkSkipped(repeats []*api.SkippedRepeat) *api.Error {
	if len(repeats) > maxSkipped {
		return api.Errorf(api.Error_TOO_LARGE, "the run's model has repeated %d calls, and the limit is %d", len(repeats), maxSkipped)
	}
	for _, r := range repeats {
		if err := t.checkRepeat(r); err != nil {
			return err
		}
	}
	return nil
}

func (t *Attempt) checkRepeat(r *api.SkippedRepeat) *api.Error {
	isLate := func(index uint32) bool { return index >= r.AfterCalls }
	if len(r.Calls)+len(r.Read) == 0 || len(r.Calls) > len(t.calls) || slices.ContainsFunc(r.Calls, isLate) ||
		r.FirstEnded > r.AfterCalls || int(r.AfterCalls) > len(t.calls) {
		return api.Errorf(api.Error_INVALID, "an entry of skipped must name records, or calls that the run had made before its after_calls")
	}
	changed := slices.Clone(r.Written)
	for _, c := range t.changesBefore(r) {
		// A collection's own put may be a delayed write of the first request itself.
		if c.Tool.Unlisted && overlap.Any(c.touches(), r.OwnWrites) {
			continue
		}
		if !c.Tool.Unlisted && overlap.Any(c.touches(), r.Read) {
			return recordHasChanged(c)
		}
		changed = append(changed, c.touches()...)
	}
	for _, index := range r.Calls {
		if c := t.calls[index]; overlap.Any(c.actedOn(), changed) {
			return resourcesHaveChanged(c)
		}
	}
	return nil
}

// actedOn is as touches, but a call that is a snapshot by itself has its resources too.
func (c *Call) actedOn() []string {
	if c.apart != nil {
		return c.apart.Resources
	}
	return c.touches()
}

// changesBefore returns the run's writes between a repeat and its first request.
func (t *Attempt) changesBefore(r *api.SkippedRepeat) []*Call {
	ended := r.FirstEnded
	for _, index := range r.Calls {
		ended = max(ended, index+1)
	}
	return slices.DeleteFunc(slices.Clone(t.calls[ended:r.AfterCalls]), func(c *Call) bool {
		return !c.stands() || c.Search != nil || c.Tool.Tier == catalog.Read
	})
}

// checkSkippedByTables follows checkSkipped, for the calls that may use one row under no common name (unnamed.go).
func (t *Attempt) checkSkippedByTables(ctx context.Context, repeats []*api.SkippedRepeat) error {
	for _, r := range repeats {
		for _, change := range t.changesBefore(r) {
			if read := t.tablesOfRecords(change, r.Read); read.Used != nil {
				if err := t.askTables(ctx, change, change.Tool); err != nil {
					return err
				}
				if t.tables[change.Tool].MayChange(read) {
					return recordHasChanged(change)
				}
			}
			for _, index := range r.Calls {
				c := t.calls[index]
				if c.invalid != nil || !haveNoCommonNames(c, change) {
					continue
				}
				if err := t.askTables(ctx, c, c.Tool, change.Tool); err != nil {
					return err
				}
				if t.tables[change.Tool].MayChange(t.tables[c.Tool]) {
					return resourcesHaveChanged(c)
				}
			}
		}
	}
	return nil
}

// haveNoCommonNames is true of an unnamed statement, and also of a statement and a record.
func haveNoCommonNames(a, b *Call) bool {
	if a.isSQL() != b.isSQL() {
		return a.sharesDatabaseWith(b) && !a.sparesRecords() && !b.sparesRecords()
	}
	return goByTables(a.Call, b.Call)
}

// tablesOfRecords returns the tables of those among some records that c, if it is a statement, could reach.
func (t *Attempt) tablesOfRecords(c *Call, resources []string) driver.Tables {
	tables := driver.Tables{Known: true}
	for _, resource := range resources {
		records, _ := t.runner.View.Catalog().RecordsOf(resource)
		if c.isSQL() && !c.sparesRecords() && records != nil && records.Table != nil && records.Service.Name == c.Tool.Service.Name {
			tables.Used = append(tables.Used, records.Table.Name[len(records.Table.Name)-1])
		}
	}
	return tables
}

func recordHasChanged(by *Call) *api.Error {
	return repeatInDoubt("the model made a call again, but " + by.Tool.Name + " had since changed a record that it read")
}

func resourcesHaveChanged(of *Call) *api.Error {
	return repeatInDoubt(fmt.Sprintf("the model asked again for call %d, %s, but the workflow had changed that call's resources since", of.index, of.Tool.Name))
}

func repeatInDoubt(cause string) *api.Error {
	return api.Errorf(api.Error_INVALID, "%s, so that may be a repeat or a new call. Give the tool an argument that says what it acts on, or declare it with repeat", cause)
}
