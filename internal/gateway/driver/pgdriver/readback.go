package pgdriver

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// A workflow may put a row and **read it back**, with what a default or a trigger has filled in. Its call may rest on that value,
// so the second pass stores it, whatever the default or the trigger gives by then. Otherwise:
//
//	a promise inserts an order, and reads that it was created at 12:00:00     the call is accepted
//	the apply inserts it at 12:00:02, and is stale
//
// It does so with an UPDATE, which mends that row alone. So a value that may change is promised only where nothing can have copied it,
// and each column outside the configured ones is proved to be independent of it (tiedColumn).

const (
	usersTriggersSQL = `FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = ANY (parts) AND NOT tgisinternal AND NOT ` + ownTriggerSQL

	// mayWriteSQL is false if the function p is in PL/pgSQL, and names no command or function that could write.
	mayWriteSQL = `(prolang NOT IN (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')
		OR regexp_split_to_array(regexp_replace(lower(prosrc), '''(insert|update|delete)''', '', 'g'), '[^[:alnum:]_]+')
		&& ('{insert, update, delete, merge, truncate, copy, create, alter, execute, call, do, notify, pg_notify, set_config, setval}'::text[]
			|| ARRAY(SELECT lower(proname) FROM pg_proc WHERE oid >= 16384 AND provolatile = 'v' AND prorettype <> 'trigger'::regtype)))`

	// fillingSQL describes the table c, which has these `parts`, as a filling struct in JSON.
	fillingSQL = `json_build_object('BeforeInsert', ARRAY(SELECT prosrc ` + usersTriggersSQL + ` AND tgtype & 6 = 6),
		'BeforeUpdate', ARRAY(SELECT prosrc ` + usersTriggersSQL + ` AND tgtype & 18 = 18),
		'Watched', c.relhasrules OR row_security_active(c.oid)
			OR EXISTS (SELECT ` + usersTriggersSQL + ` AND tgtype & 20 <> 0 AND (tgtype & 2 = 0 OR ` + mayWriteSQL + `)),
		'Updatable', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attidentity <> 'a' AND has_column_privilege(attrelid, attnum, 'UPDATE')),
		'Defaults', (SELECT json_object_agg(attname, coalesce(pg_get_expr(adbin, adrelid), 'identity')) FROM pg_attribute
			LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = c.oid AND (atthasdef OR attidentity <> '')),
		'Varying', ARRAY(SELECT attname FROM pg_attribute JOIN pg_type y ON y.oid = atttypid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
			LATERAL (SELECT coalesce(adbin, typdefaultbin)::text) defaults (tree) WHERE attrelid = c.oid
			AND (attidentity <> '' OR tree ~ 'SQLVALUEFUNCTION|COERCEVIAIO' OR EXISTS (SELECT ` + callsSQL + ` WHERE provolatile <> 'i'))))`
)

// filling describes what fills in a table's rows, and what stands in the way of an UPDATE that puts such a value back.
type filling struct {
	BeforeInsert, BeforeUpdate []string          // the code of those triggers
	Varying                    []string          // the columns whose default may be another the next time
	Defaults                   map[string]string // by column: its own expression, or "identity"
	Updatable                  []string          // the columns that the role can set
	Watched                    bool              // a trigger, a rule or a policy could copy a value elsewhere, or refuse that UPDATE
}

// keepReadBack precedes the comparison of a record with what its step expects.
func (s *stepper) keepReadBack(ctx context.Context, u *usage, expected value) error {
	stored := s.records[u].value
	if s.Pass.Kind == wire.Pass_ORDINARY || expected == nil || stored == nil {
		return nil
	}
	written, whole := s.asWritten(u)
	switch same := matches(stored, expected); {
	case written == nil:
	case s.Pass.Kind == wire.Pass_PROMISE && same:
		return s.checkReadBack(ctx, u, written)
	case s.Pass.Kind == wire.Pass_APPLY && !same && whole:
		p, err := promisingOf(ctx, s.send, u.table)
		if err != nil || p.Filling.Watched {
			return err
		}
		for i, c := range u.columns { // a trigger may set a column that it left alone in the first pass
			if !matches(stored[i:i+1], expected[i:i+1]) && p.tiedColumn(u.table, c, s.records[u].initial == nil) != nil {
				return nil
			}
		}
		return s.write(ctx, u, expected)
	}
	return nil
}

// asWritten returns what the steps so far would have left in a record if the database added nothing, or nil if they have not written it.
// whole says that the run has given or seen all of it, so that to store it again overwrites nobody's change.
func (s *stepper) asWritten(u *usage) (text []byte, whole bool) {
	text, wrote := s.records[u].initial, false
	whole = text == nil
	for i, step := range s.Steps[:s.step] {
		if s.uses[i] == u {
			text, _ = record.Apply(text, step.Op)
			wrote, whole = wrote || record.Writes(step.Op), whole || step.Exact || step.Op.Kind == wire.Op_PUT
		}
	}
	if !wrote {
		return nil, false
	}
	return text, whole
}

// checkReadBack refuses a promise that has read a value which may be another in the second pass, unless that could put it back.
func (s *stepper) checkReadBack(ctx context.Context, u *usage, written []byte) error {
	p, err := promisingOf(ctx, s.send, u.table)
	if err != nil {
		return err
	}
	own, err := u.parseValue(written)
	if err != nil {
		return err
	}
	f, r := &p.Filling, s.records[u]
	refuse := func(c *column) error {
		remedy := "leave it out of columns"
		if hidden := p.tiedColumn(u.table, c, r.initial == nil); hidden != nil {
			remedy += ", like " + hidden.quoted + ", which goes with it"
		}
		return p.refuse("the workflow reads what a default or a trigger has put in the column " + c.quoted + " of " + u.resource() +
			", which could be something else after the call; read it in a later workflow, or " + remedy)
	}
	isSetByUpdates := func(c *column) bool { return mayAssign(f.BeforeUpdate, c) }
	canUpdate := !f.Watched && !slices.ContainsFunc(u.columns, isSetByUpdates)
	for i, stored := range r.value {
		c, converted := u.columns[i], value{own[i]}
		if r.initial != nil && assigns(f.BeforeUpdate, c) { // even if to the value that it had, as a clock does within a second
			return refuse(c)
		}
		isSteady := !isSetByUpdates(c) && !mayAssign(f.BeforeInsert, c) && !slices.Contains(f.Varying, c.Name)
		hidden := p.tiedColumn(u.table, c, r.initial == nil)
		canPutBack := canUpdate && slices.Contains(f.Updatable, c.Name) && hidden == nil
		looksItUp := func(source string) bool {
			return readsATable.MatchString(source) && findsColumn(assignedField, source, c)
		}
		isLookedUp := r.initial == nil && slices.ContainsFunc(f.BeforeInsert, looksItUp) // even if the workflow has put the same value
		if (c.Generated || isLookedUp) && hidden != nil {
			return refuse(c)
		}
		if c.Generated || own[i] == stored || own[i] == "" && stored == "null" || isSteady || canPutBack {
			continue
		}
		if own[i] != "" {
			if _, err := s.send(ctx, u.convert(own, []int{i}, &converted)); err != nil {
				return err
			}
		}
		if converted[0] != stored {
			return refuse(c)
		}
	}
	return nil
}

// tiedColumn returns a column outside the configured ones that may be another in the second pass, and is not proved to be independent of c.
// No UPDATE of the configured ones could keep the two consistent. They are independent if no trigger, constraint or generated column uses both,
// and they can have no common source: one of them is drawn afresh, or the hidden one only says when its row was stored.
func (p *promising) tiedColumn(t *table, c *column, inserted bool) *column {
	f := &p.Filling
	triggers := f.BeforeUpdate
	if inserted {
		triggers = slices.Concat(triggers, f.BeforeInsert)
	}
	uses := func(source string) bool { return !c.Generated && mayUse(source, c) } // no such trigger can see a generated column
	isDrawn := drawnDefault.MatchString(f.Defaults[c.Name]) && !slices.ContainsFunc(triggers, uses)
	for _, hidden := range t.All {
		if t.isConfigured(hidden) || hidden.Generated || hidden.Name == p.HeldColumn {
			continue
		}
		setters := slices.DeleteFunc(slices.Clone(triggers), func(source string) bool { return !mayUse(source, hidden) })
		byDefault := inserted && slices.Contains(f.Varying, hidden.Name)
		varies := len(setters) > 0 || byDefault
		own := f.Defaults[hidden.Name]
		hasSource := byDefault && !drawnDefault.MatchString(own) && !stampDefault.MatchString(own) ||
			slices.ContainsFunc(setters, func(source string) bool { return !onlyStamps.MatchString(lineComment.ReplaceAllString(source, "")) })
		mayShareSource := hasSource && !c.Generated && (!isDrawn || lastDrawn.MatchString(own+strings.Join(setters, " ")))
		usesBoth := func(part tablePart) bool {
			judges := part.Generates || part.Kind == "pg_constraint c" || part.Kind == "pg_constraint f"
			return judges && slices.Contains(part.Columns, c.Name) && slices.Contains(part.Columns, hidden.Name)
		}
		if mayShareSource || varies && (slices.ContainsFunc(p.Parts, usesBoth) || slices.ContainsFunc(setters, uses)) {
			return hidden
		}
	}
	return nil
}

// mayUse reports whether a trigger could read or set a column. It could, unless it returns NEW and otherwise only names other fields of that.
func mayUse(source string, c *column) bool {
	rest := newField.ReplaceAllString(returnsNew.ReplaceAllString(lineComment.ReplaceAllString(source, ""), ""), "")
	return !returnsNew.MatchString(source) || wholeNew.MatchString(rest) || !plainName.MatchString(c.Name) || findsColumn(newField, source, c)
}

// mayAssign reports whether the code of some triggers could set a column.
func mayAssign(sources []string, c *column) bool {
	return slices.ContainsFunc(sources, func(source string) bool {
		_, isSimple := logsOf(source)
		return !isSimple || findsColumn(newField, source, c)
	})
}

// assigns reports whether it has a statement that plainly does.
func assigns(sources []string, c *column) bool {
	return slices.ContainsFunc(sources, func(source string) bool { return findsColumn(assignedField, source, c) })
}

const stampPattern = `(?:(?:now|(?:clock|statement|transaction)_timestamp)\(\)|(?:current_timestamp|localtimestamp)(?:\(\d\))?)`

var (
	drawnDefault = regexp.MustCompile(`^(?:identity|nextval\('[^']*'::regclass\)|(?:gen_random_uuid|uuidv[47]|uuid_generate_v4)\(\))$`)
	readsATable  = regexp.MustCompile(`(?i)\b(?:select|table)\b`)
	lastDrawn    = regexp.MustCompile(`(?i)currval|last_?val`)
	stampDefault = regexp.MustCompile(`(?i)^` + stampPattern + `$`)
	onlyStamps   = regexp.MustCompile(`(?i)^\s*begin(?:\s*new\."?\w+"?\s*:?=\s*` + stampPattern + `\s*;)+\s*` + returnsNew.String() + `\s*end[\s;]*$`)

	lineComment   = regexp.MustCompile(`(?m)--[^'\n]*$`)
	returnsNew    = regexp.MustCompile(`(?i)\breturn\s+(?:new|coalesce\s*\(\s*new\s*,\s*old\s*\))\s*;`)
	wholeNew      = regexp.MustCompile(`(?i)\bnew\b`)
	plainName     = regexp.MustCompile(`^\w+$`)
	newField      = regexp.MustCompile(`(?i)\bnew\."?(\w+)`)
	assignedField = regexp.MustCompile(`(?i)(?:;|\b(?:begin|then|else|loop))(?:\s|--.*\n)*new\."?(\w+)"?\s*:?=`)
)

func findsColumn(field *regexp.Regexp, source string, c *column) bool {
	return slices.ContainsFunc(field.FindAllStringSubmatch(source, -1), func(match []string) bool { return strings.EqualFold(match[1], c.Name) })
}
