package pgdriver

import (
	"fmt"
	"slices"
	"strings"
)

// A **counter** is a row of integers that many of a fold's intents add to. A probe would look it up, lock it and spell it once for each version.
// So the forecast has only its least and its greatest version evaluated. If those are flawless, one cheap statement
// evaluates all the real ones, ahead of the write. If that finds a flaw, the fold is surprised, and its next try probes each.

// manyVersions make a row a counter.
const manyVersions = 8

// findCounters takes a forecast's doubts, and leaves a counter two, or none if it has been read. No commit may rest on those alone.
func findCounters(doubts []doubt) []doubt {
	type span struct{ count, least, greatest int }
	spans := map[*foldedRow]span{}
	for i, d := range doubts {
		r := d.row
		if r.now.added == nil || r.bounded < 0 || !r.in.onlyIntegers {
			continue
		}
		s := spans[r]
		if s.count == 0 || d.addedTo(r.bounded) < doubts[s.least].addedTo(r.bounded) {
			s.least = i
		}
		if s.count == 0 || d.addedTo(r.bounded) > doubts[s.greatest].addedTo(r.bounded) {
			s.greatest = i
		}
		s.count++
		spans[r], r.counter = s, r.counter || s.count >= manyVersions
	}
	kept := doubts[:0]
	for i, d := range doubts {
		if s, ok := spans[d.row]; !d.row.counter || ok && (i == s.least || i == s.greatest) {
			kept = append(kept, d)
		}
	}
	return kept
}

// checkCounters returns the queries that evaluate the counters' versions in this database, and the other doubts.
func (p *foldPart) checkCounters(all []doubt) (queries []query, others []doubt) {
	var counters []*foldedRow
	var versions []arrays
	for _, d := range all {
		r := d.row
		if !r.counter || r.start == nil || d.guessed {
			others = append(others, d)
		} else if r.in.part == p {
			i := slices.Index(counters, r)
			if i < 0 {
				i, counters, versions = len(counters), append(counters, r), append(versions, arrays{})
			}
			versions[i].version(r.row, d.version)
		}
	}
	for i, r := range counters {
		queries = versions[i].appendQuery(queries, query{sql: r.in.sql.flawless, guards: errSurprised})
	}
	return queries, others
}

// flawlessSQL fails if one of some versions has a flaw. All are of one row, which is there and locked.
func flawlessSQL(t *table, f *folding, inputs []string, hasKey string) string {
	var keys, read, version []string
	for i := range t.key {
		keys = append(keys, fmt.Sprintf("($%d::text[])[1] AS k%d", i+1, i))
	}
	for _, c := range t.All {
		value := "r." + c.quoted
		if i := slices.Index(t.columns, c); i >= 0 {
			value = c.inVersion(i, "r") + "::" + c.Declared
		} else if c.Name == t.records.Promising.HeldColumn { // as in a probe
			value = "'0'::" + c.Declared
		} else if !t.isConfigured(c) && !f.Columns[c.Name].Checked && !f.Columns[c.Name].Indexed {
			continue
		}
		read, version = append(read, "t."+c.quoted), append(version, value+" AS "+c.quoted)
	}
	return `SELECT sluice_unexpected()
		FROM (SELECT ` + strings.Join(read, ", ") + ` FROM ` + t.Qualified + ` t, (SELECT ` + strings.Join(keys, ", ") + `) u WHERE ` + hasKey + ` OFFSET 0) r,
		LATERAL (SELECT FROM ` + unnest(inputs) + `, LATERAL (SELECT FROM (SELECT ` + strings.Join(version, ", ") + ` OFFSET 0) t
			WHERE CASE WHEN false THEN 0` + f.flawsSQL() + ` ELSE 0 END <> 0) flawed OFFSET 0) versions`
}
