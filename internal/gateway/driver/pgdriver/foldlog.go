package pgdriver

// A fold writes some tables once for each step, in the order of the steps: those that have loggers (loggers.go), and those whose
// new rows are numbered together with other tables', by a sequence or the clock. It still judges in the driver, so no statement fails.
// One statement takes consecutive writes of one kind to different rows.

// loggedWrite is one step's.
type loggedWrite struct {
	row *foldedRow
	sql string
	to  version // which has no value for a delete. What it has added is since the row's last write
}

// logWrite precedes every write of a fold's.
func (f *fold) logWrite(r *foldedRow, to version) error {
	sql := r.in.sql.updateInOrder
	switch {
	case !r.in.InOrder:
		return nil
	case f.timeIsPast(r):
		return errUnfoldable
	case to.value == nil:
		sql = r.in.sql.deleteInOrder
	case r.now.value == nil:
		sql = r.in.sql.insert
	}
	f.logged = append(f.logged, loggedWrite{r, sql, to})
	return nil
}

// writeLogged returns the statements for those of the writes that are in this database.
func (p *foldPart) writeLogged(writes []loggedWrite) (queries []query) {
	var inputs arrays
	var sql string
	written := map[*foldedRow]bool{} // by the last statement
	for _, w := range writes {
		if w.row.in.part != p {
			continue
		}
		if w.sql != sql || written[w.row] {
			queries = inputs.appendQuery(queries, query{sql: sql})
			inputs, sql = arrays{}, w.sql
			clear(written)
			if w.to.value == nil { // or the delete could hide an earlier insert's duplicate from a deferred key
				queries = append(queries, query{sql: checkConstraintsSQL})
			}
		}
		written[w.row] = true
		if w.to.value == nil {
			inputs.key(w.row.row)
		} else {
			inputs.version(w.row.row, w.to)
		}
	}
	return inputs.appendQuery(queries, query{sql: sql})
}
