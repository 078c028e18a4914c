package pgdriver

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"sluice/internal/txn/record"
)

// This file reads a table's checks, to find the one that keeps its held units, and the bounds that the others give a column.

// heldCheck names Sluice's own check. PostgreSQL tests checks in the order of their names, so a write that one of the
// user's refuses anyway is told so, and does not wait for a promise.
const heldCheck = "zz_sluice_held"

// lowestFloor is for a column that nothing bounds. A promise holds all the units between the floor and its own min,
// so promises that have a min take turns at a row. A bound in the tool's schema or in the table lets them share it.
const lowestFloor = -1<<40 + 1

// HeldCheck returns the clause of ALTER TABLE that adds that check. It binds only a row that has held units.
func HeldCheck(field, held, floor string) string {
	return fmt.Sprintf("ADD CONSTRAINT %s CHECK (%s = 0 OR %s - %[2]s >= %[4]s)", heldCheck, held, field, floor)
}

// decoration finds all that PostgreSQL adds when it prints a comparison of integers.
var decoration = regexp.MustCompile(`::(smallint|integer|bigint|numeric)|[()'"]`)

var plainBound = regexp.MustCompile(`^(\S+) ([<>])=? (-?\d+(?:\.\d+)?)$`)

// rounding finds a cast to an integer of anything but a quoted constant. It would round a decimal.
var rounding = regexp.MustCompile(`[^']::(smallint|integer|bigint)`)

// unitsOf returns the number of a plain bound in its column's units. An integer that is too large gives the nearest.
func unitsOf(bound []string, t *table) (units int64, ok bool) {
	scale := t.scaleOf(bound[1])
	units, ok = record.ParseUnits(bound[3], scale)
	return units, ok || scale == 0 && !strings.Contains(bound[3], ".")
}

// conjuncts splits a check. A part that has an OR, a NOT or a function is not plain, so neither is its check.
func conjuncts(check string) []string {
	return strings.Split(decoration.ReplaceAllString(check, ""), " AND ")
}

// floorIn reports whether a conjunct keeps the held units, and above which number.
func (p *promising) floorIn(conjunct string) (int64, bool) {
	conjunct = strings.TrimPrefix(conjunct, p.HeldColumn+" = 0 OR ")
	if conjunct == p.HeldField+" >= "+p.HeldColumn || conjunct == p.HeldColumn+" <= "+p.HeldField {
		return 0, true
	}
	text, found := strings.CutPrefix(conjunct, p.HeldField+" - "+p.HeldColumn+" >= ")
	floor, isNumber := record.ParseUnits(text, p.scale)
	return floor, found && isNumber && isModest(floor)
}

func (p *promising) isPlain(t *table, check string) bool {
	if len(conjuncts(check)) > 1 && strings.Contains(check, " OR ") {
		return false
	}
	return !slices.ContainsFunc(conjuncts(check), func(conjunct string) bool {
		_, keeps := p.floorIn(conjunct)
		bound := plainBound.FindStringSubmatch(conjunct)
		if keeps || bound == nil {
			return !keeps || p.scale > 0 && rounding.MatchString(check)
		}
		_, isWhole := unitsOf(bound, t)
		_, unknown := t.find(bound[1:2])
		return !isWhole || unknown != nil || t.scaleOf(bound[1]) > 0 && rounding.MatchString(check)
	})
}

// bounds is what a table's checks say of one column.
type bounds struct {
	low            int64
	ceiling, other string // a check that gives it an upper bound, and one that is not plain
}

func (p *promising) boundsOf(t *table, name string) bounds { return p.boundsIn(t, name, false) }

func (p *promising) boundsIn(t *table, name string, onlyWhole bool) bounds {
	b := bounds{low: math.MinInt64}
	for _, check := range p.Checks {
		if !slices.Contains(check.Columns, name) || onlyWhole && !check.Whole {
			continue
		}
		if !p.isPlain(t, check.SQL) {
			b.other = check.Name
			continue
		}
		for _, conjunct := range conjuncts(check.SQL) {
			switch bound := plainBound.FindStringSubmatch(conjunct); {
			case bound == nil || bound[1] != name:
			case bound[2] == "<":
				b.ceiling = check.Name
			default:
				low, _ := unitsOf(bound, t)
				if !strings.Contains(conjunct, ">=") && low < math.MaxInt64 {
					low++
				}
				b.low = max(b.low, low)
			}
		}
	}
	return b
}

// lowestOf returns the lower bound that a column has in all of a table's partitions.
func (p *promising) lowestOf(t *table, name string) int64 { return p.boundsIn(t, name, true).low }

// findFloor looks for the held column and its check.
func (p *promising) findFloor(t *table) {
	if p.HeldColumn == "" {
		return
	}
	var floors []int64
	var replaced []string // the clauses that take the held column out of its present checks
	isOwn := true
	p.lowest = p.lowestOf(t, p.HeldField)
	for _, check := range p.Checks {
		for _, conjunct := range conjuncts(check.SQL) {
			if floor, keeps := p.floorIn(conjunct); keeps && check.Whole && p.isPlain(t, check.SQL) {
				if !strings.Contains(conjunct, " OR ") && p.lowestOf(t, p.HeldColumn) >= 0 {
					p.lowest = max(p.lowest, floor)
				}
				floors, isOwn = append(floors, floor), isOwn && check.Name == heldCheck
				replaced = append(replaced, p.withoutHeld(check.Name, check.SQL)...)
			}
		}
	}
	field, held := quote(p.HeldField), quote(p.HeldColumn)
	heldType, spell := "bigint", func(units int64) string { return record.FormatUnits(units, p.scale) }
	if p.scale > 0 {
		heldType = fmt.Sprintf("numeric(20,%d)", p.scale)
	}
	var clauses []string
	if found, err := t.find([]string{p.HeldColumn}); err != nil {
		clauses = append(clauses, "ADD COLUMN "+held+" "+heldType+" NOT NULL DEFAULT 0")
	} else if c := found[0]; !c.hasUnits() || c.scale() != p.scale || !c.NotNull || !c.HasDefault || c.Domain {
		clauses = append(clauses, fmt.Sprintf("ALTER %s TYPE %s, ALTER %[1]s SET NOT NULL, ALTER %[1]s SET DEFAULT 0", held, heldType))
	} else {
		p.held = c
	}
	low := p.boundsOf(t, p.HeldField).low
	if len(floors) > 0 {
		p.floor = slices.Max(floors)
	}
	wanted := low
	if low == math.MinInt64 {
		wanted = max(p.LeastMin, lowestFloor)
	}
	replaced = append(replaced, HeldCheck(field, held, spell(wanted)))
	if p.held != nil && p.held.greatest() < 1<<59 && wanted < math.MinInt16 {
		replaced = slices.Insert(replaced, 0, "ALTER "+held+" TYPE "+heldType)
	}
	alter := func(clauses []string) string {
		sql := "ALTER TABLE " + t.Qualified + " " + strings.Join(clauses, ", ") + ";"
		if p.KeepsHeld && strings.Contains(sql, "ALTER "+held+" TYPE ") { // which no trigger may depend on
			p.KeepsHeld, sql = false, "DROP TRIGGER IF EXISTS "+heldTrigger+" ON "+t.Qualified+"; "+sql
		}
		return sql
	}
	if len(floors) == 0 || p.floor < low {
		clauses = append(clauses, replaced...)
	} else if low == math.MinInt64 && wanted < min(p.floor, 0) {
		p.outdated = append(p.outdated, fmt.Sprintf("a tool may take the column %s below %s, where no units can be held; run: %s",
			field, spell(p.floor), alter(replaced)))
	} else if !isOwn {
		replaced[len(replaced)-1] = HeldCheck(field, held, spell(p.floor))
		p.outdated = append(p.outdated, "a write that needs its held units is refused, where it should wait; run: "+alter(replaced))
	}
	if own := p.boundsOf(t, p.HeldColumn); len(clauses) > 0 {
		p.unheld = "nothing keeps its held units; run: " + alter(clauses)
	} else if own.other != "" || own.low > 0 || slices.Contains(p.entangled, p.HeldColumn) {
		p.unheld = "no constraint but its own check may use the column " + held
	}
}

// withoutHeld returns the clauses that replace a plain check with what it says of a row that has no held units.
func (p *promising) withoutHeld(name, check string) []string {
	clauses := []string{"DROP CONSTRAINT " + quote(name)}
	if name == heldCheck {
		return clauses
	}
	var kept []string
	for _, conjunct := range conjuncts(check) {
		if floor, keeps := p.floorIn(conjunct); keeps {
			kept = append(kept, fmt.Sprintf("%s >= %s", quote(p.HeldField), record.FormatUnits(floor, p.scale)))
		} else if column, bound, _ := strings.Cut(conjunct, " "); column != p.HeldColumn {
			kept = append(kept, quote(column)+" "+bound)
		}
	}
	return append(clauses, "ADD CONSTRAINT "+quote(name)+" CHECK ("+strings.Join(kept, " AND ")+")")
}
