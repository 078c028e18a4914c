package pgdriver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"sluice/internal/catalog/placeholder"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// Vet implements driver.Decider. A write that plainly fits the cached description costs no round trip. A refusal
// always comes from a fresh description. If the server cannot be asked, the question is left to Decide, if that would ask it.
func (d *Driver) Vet(ctx context.Context, deadline time.Time, step *driver.Step) driver.Answer {
	vet := d.vetWrite
	switch {
	case step.Call != nil && d.callPlainlyFits(step.Call):
		return driver.Answer{Kind: driver.Done}
	case step.Call != nil:
		vet = d.vetCall
	case !record.Writes(step.Op) || step.Op.Kind == wire.Op_DELETE || d.writePlainlyFits(step):
		return driver.Answer{Kind: driver.Done}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := d.borrow(ctx, func(conn *pgconn.PgConn) error {
		return d.withoutLockTimeout(ctx, conn, func() error { return vet(ctx, conn, step) }) // a domain's check is the user's code
	})
	if err == nil {
		return driver.Answer{Kind: driver.Done}
	}
	refusal, refused := d.objection(err, pgx.ReadWrite)
	if !refused && d.mayReset(step) {
		return d.failed(driver.Retry, err)
	} else if !refused {
		return driver.Answer{Kind: driver.Done}
	}
	if about, ok := errors.AsType[columnError](err); ok {
		refusal.Reason = fmt.Sprintf("the column %s has the type %s: %s", about.column.quoted, about.column.Declared, refusal.Reason)
	}
	return d.unlessRestoring(ctx, refusal)
}

// columnError is the server's error for one column's value.
type columnError struct {
	error
	column *column
}

func (e columnError) Unwrap() error { return e.error }

func (d *Driver) writePlainlyFits(step *driver.Step) bool {
	t := d.cachedTable(step.Records)
	if t == nil {
		return false
	}
	_, doubtful, err := t.examine(step)
	_, omitted := t.omitted(step)
	return err == nil && len(doubtful) == 0 && len(omitted) == 0
}

func (d *Driver) vetWrite(ctx context.Context, conn *pgconn.PgConn, step *driver.Step) error {
	return d.withTable(ctx, conn, step.Records, func(t *table) error {
		after, doubtful, err := t.examine(step)
		if err == nil {
			err = t.checkOmitted(ctx, conn, step)
		}
		if err != nil || len(doubtful) == 0 {
			return err
		}
		var queries []query
		for _, i := range doubtful {
			queries = append(queries, t.convert(after, []int{i}, new(value)))
		}
		succeeded, err := exchange(ctx, conn, queries...)
		if err != nil && succeeded < len(queries) {
			return columnError{err, t.columns[doubtful[succeeded]]}
		}
		return err
	})
}

// examine returns the value that a write leaves, and the columns whose members only the server can judge.
func (t *table) examine(step *driver.Step) (after value, doubtful []int, err error) {
	if err := t.checkAdd(step.Op); err != nil {
		return nil, nil, err
	}
	text, _ := record.Apply(step.Before, step.Op)
	after, err = t.splitValue(text)
	if err != nil || after == nil {
		return nil, nil, err
	}
	before, _ := t.splitValue(step.Before) // a value that does not parse only has more columns checked
	for i := range after {
		// An add's base may be older than a change to a column's type. The lane adds to the row as it is now.
		outdated := step.Op.Kind == wire.Op_ADD && before != nil && t.checkColumn(i, before[i]) != nil
		if err := t.checkColumn(i, after[i]); err != nil && !outdated {
			return nil, nil, err
		}
	}
	inserts := len(step.Before) == 0
	if err := t.checkNulls(step, after, inserts); err != nil {
		return nil, nil, err
	}
	for i, c := range t.columns {
		switch member := after[i]; {
		case member == "" || c.Generated || before != nil && before[i] == member:
		case member == "null" && (!c.Domain || c.holdsJSON()):
		case c.Domain || !c.holdsJSON() && !plainlyFits(c.OID, c.Modifier, scalarText(member)):
			doubtful = append(doubtful, i)
		}
	}
	return after, doubtful, nil
}

// needsItsRow reports whether a step is an add that could not create its row, and was not answered from that row's absence.
func (t *table) needsItsRow(step *driver.Step) bool {
	if step.Exact || step.Op.Kind != wire.Op_ADD || step.Op.Refused {
		return false
	}
	text, _ := record.Apply(nil, step.Op)
	created, err := t.splitValue(text)
	return err == nil && created != nil && t.checkNulls(step, created, true) != nil
}

func (t *table) checkNulls(step *driver.Step, after value, inserts bool) error {
	if t.Triggers || t.Rules { // either may fill a column in
		return nil
	}
	for _, c := range t.All {
		i := slices.Index(t.columns, c)
		switch {
		case !c.NotNull || c.Generated || slices.Contains(t.key, c):
		case i >= 0 && after[i] == "null" && !c.holdsJSON():
			return misfitf("the column %s cannot be null", c.quoted)
		case c.HasDefault || i >= 0 && after[i] != "":
		case inserts && (i < 0 || step.Op.Kind == wire.Op_ADD):
			return misfitf("there is no record %s/%s, and this call cannot create it, because the column %s is NOT NULL "+
				"and has no default", t.records.Name, step.Key, c.quoted)
		case i >= 0 && step.Op.Kind == wire.Op_PUT:
			return misfitf("the value must have the member %q, because its column is NOT NULL and has no default", c.Name)
		}
	}
	return nil
}

var (
	plainDecimal = regexp.MustCompile(`^-?(\d{1,30})(\.\d{1,30})?$`)
	plainUUID    = regexp.MustCompile(`^[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}$`)
)

// modifierHeader is what PostgreSQL adds to the modifiers of varchar, char and numeric.
const modifierHeader = 4

// plainlyFits reports whether text is a valid value of a common type. False means that the server must be asked.
func plainlyFits(oid uint32, modifier int, text string) bool {
	parses := func(layout string) bool {
		t, err := time.Parse(layout, text)
		return err == nil && t.Year() > 0
	}
	switch oid {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID:
		_, err := strconv.ParseInt(text, 10, (&column{OID: oid}).integerBits())
		return err == nil
	case pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID:
		return modifier < 0 || utf8.RuneCountInString(text) <= modifier-modifierHeader
	case pgtype.BoolOID:
		return text == "true" || text == "false"
	case pgtype.Float4OID, pgtype.Float8OID:
		return plainDecimal.MatchString(text)
	case pgtype.NumericOID:
		parts := plainDecimal.FindStringSubmatch(text)
		precision, scale := (modifier-modifierHeader)>>16, (modifier-modifierHeader)&0xffff
		return parts != nil && (modifier < 0 || len(parts[1]) < precision-scale) // rounding may add a digit
	case pgtype.UUIDOID:
		return plainUUID.MatchString(text)
	case pgtype.DateOID:
		return parses(time.DateOnly)
	case pgtype.TimestampOID, pgtype.TimestamptzOID:
		return parses(time.RFC3339Nano)
	}
	return false
}

const regclassOID = 2205

func (d *Driver) callPlainlyFits(call *driver.Call) bool {
	types := d.knownTypes(call)
	if types == nil || time.Since(types.described) > descriptionLifetime {
		return false
	}
	q, err := d.earlyQuery(call, types)
	if err != nil || len(types.oids) != len(q.params) {
		return false
	}
	for i, param := range q.params {
		if param != nil && !isLate(param) && !plainlyFits(types.oids[i], -1, string(param)) {
			return false
		}
	}
	return true
}

// earlyQuery is callQuery at the call, when the key is still to come, as the results of placeholders are.
func (d *Driver) earlyQuery(call *driver.Call, types *parameterTypes) (query, error) {
	early := *call
	early.Key = placeholder.Marker
	return d.callQuery(&early, types)
}

func isLate(param []byte) bool { return bytes.Contains(param, []byte(placeholder.Marker)) }

// vetCall has the server parse a statement and its parameters, and does not run the statement.
func (d *Driver) vetCall(ctx context.Context, conn *pgconn.PgConn, step *driver.Step) error {
	described, err := d.describe(ctx, sendOn(conn), step.Call.Request().Statement.SQL)
	if _, answered := errors.AsType[*pgconn.PgError](err); answered && step.Call.Tool.IsIrreversibleStatement() {
		return nil // an earlier statement may yet make the table that this one uses
	}
	if err != nil {
		return err
	}
	if err := checkParameters(step.Call.Request().Statement, described.oids); err != nil {
		return err
	}
	q, err := d.earlyQuery(step.Call, described)
	if err != nil {
		return err
	}
	var tests []string
	types := slices.Clone(described.oids)
	for i, param := range q.params {
		// An earlier statement may also make the table that a regclass names.
		if isLate(param) || step.Call.Tool.IsIrreversibleStatement() && types[i] == regclassOID {
			types[i] = pgtype.TextOID
		}
		tests = append(tests, fmt.Sprintf("$%d IS NULL", i+1))
	}
	_, err = conn.ExecParams(ctx, "SELECT "+strings.Join(tests, ", "), q.params, types, nil, nil).Close()
	return err
}
