package pgdriver

import "slices"

// A table's **parts** are all that PostgreSQL records as depending on it: its constraints, indexes, defaults and so on.
// This file lists the kinds that are known not to refuse a write later which they have let through in a rehearsal. Any other rules out a late write.

// tablePartsSQL lists those of the table c and its partitions, `parts`, each as a tablePart. $2 lists its key's columns, and $3 its configured ones.
const tablePartsSQL = `(SELECT json_agg(json_build_object('Name', coalesce(conname, r.relname, pg_describe_object(classid, objid, 0)),
		'Kind', concat_ws(' ', classid::regclass, contype, r.relkind), 'Columns', columns,
		'Unenforced', to_json(k) ->> 'conenforced' = 'false', 'Unvalidated', NOT convalidated,
		'Outgoing', conrelid = ANY (parts), 'Pinnable', (conrelid = c.oid OR conparentid <> 0) AND ` + comparesForEqualitySQL + `,
		'Referred', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = confrelid AND attrelid = ANY (parts) AND attnum = ANY (confkey)),
		'Generates', (SELECT attgenerated <> '' FROM pg_attrdef g JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE (g.tableoid, g.oid) = (classid, objid)),
		'Index', (SELECT json_build_object('Unique', indisunique, 'Excludes', indisexclusion, 'Computes', indexprs IS NOT NULL,
			'Predicate', pg_get_expr(indpred, indrelid),
			'Distinguishes', ARRAY(SELECT attname FROM generate_series(0, indnkeyatts - 1) n JOIN pg_attribute ON (attrelid, attnum) = (indrelid, indkey[n])
				JOIN pg_opclass o ON o.oid = indclass[n] WHERE NOT EXISTS (SELECT FROM pg_collation WHERE oid = indcollation[n] AND NOT collisdeterministic)
				AND (opcdefault AND opcintype = atttypid OR o.oid < 16384 AND opcintype <> 'bpchar'::regtype)),
			'Fresh', EXISTS (SELECT FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = indrelid
				AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])
				AND attname NOT IN (SELECT json_array_elements_text($2::json) UNION SELECT json_array_elements_text($3::json))
				AND (attidentity <> '' OR pg_get_expr(adbin, adrelid) ~ '^(nextval|gen_random_uuid|uuidv[47])[(][^()]*[)]$')))
			FROM pg_index WHERE indexrelid = coalesce(r.oid, conindid) AND contype IS DISTINCT FROM 'f')) ORDER BY objid)
	FROM (SELECT classid, objid, array_remove(array_agg(DISTINCT attname), NULL) AS columns FROM pg_depend
		LEFT JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid) WHERE refclassid = c.tableoid AND refobjid = ANY (parts) GROUP BY 1, 2) d
	LEFT JOIN pg_constraint k ON (k.tableoid, k.oid) = (classid, objid) LEFT JOIN pg_class r ON (r.tableoid, r.oid) = (classid, objid))`

// comparesForEqualitySQL is false for a foreign key k that has a PERIOD.
const comparesForEqualitySQL = `to_json(k) ->> 'conperiod' IS DISTINCT FROM 'true'`

type tablePart struct {
	Name    string
	Kind    string   // its catalog, and the letter by which that tells its kinds apart
	Columns []string // on which it depends

	Unenforced, Unvalidated bool     // of a constraint
	Outgoing, Pinnable      bool     // of a foreign key: it is the table's own, and it is among foreignKeysSQL
	Referred                []string // the table's columns to which a foreign key refers
	Generates               bool     // of a default: its column is generated
	Index                   *tableIndex
}

type tableIndex struct {
	Unique, Excludes, Computes bool
	Predicate                  string
	Distinguishes              []string // the columns of its key in which it takes no two values for equal that the column itself does not
	Fresh                      bool     // its key has a serial or random column that no workflow writes
}

// leeway is what a part allows.
type leeway struct {
	known bool // otherwise nothing
	puts  bool // no other row can come to rule out a rehearsed put
	adds  bool // no sum in its columns can fail, apart from the bounds of a check (held.go)
}

func (p *promising) leewayOf(t *table, part tablePart) leeway {
	all := leeway{known: true, puts: true, adds: true}
	switch part.Kind {
	case "pg_constraint c", "pg_constraint n": // they see only the row itself
		return all
	case "pg_trigger", "pg_policy", "pg_rewrite": // the table's own need never_refuses, and other tables' do not run
		return all
	case "pg_type", "pg_proc", "pg_statistic_ext", "pg_publication_rel", "pg_class S", "pg_class t": // they judge no row
		return all
	case "pg_class r", "pg_class p": // partitions, or before version 15 a generated column
		return leeway{known: true, puts: true}
	case "pg_attrdef":
		return leeway{known: true, puts: true, adds: !part.Generates}
	case "pg_constraint f":
		isWritten := func(name string) bool { return slices.Contains(t.records.Table.Columns, name) }
		return leeway{known: true, puts: (!part.Outgoing || part.Pinnable) && !slices.ContainsFunc(part.Referred, isWritten)}
	case "pg_constraint p", "pg_constraint u", "pg_constraint x", "pg_class i", "pg_class I":
		index := part.Index
		if !index.Unique && !index.Excludes {
			return leeway{known: true, puts: true, adds: !index.Computes && (index.Predicate == "" || p.isPlain(t, index.Predicate))}
		}
		isLacking := func(name string) bool { return !slices.Contains(index.Distinguishes, name) }
		return leeway{known: true, puts: !index.Excludes && (index.Fresh || !slices.ContainsFunc(t.records.Table.Key, isLacking))}
	}
	return leeway{}
}

// judgeParts notes what the table's parts rule out.
func (p *promising) judgeParts(t *table) {
	p.entangled = p.Partitioning
	for _, part := range p.Parts {
		if part.Unenforced {
			continue
		}
		allowed := p.leewayOf(t, part)
		switch {
		case !allowed.known:
			p.unknown = part.Name
		case !allowed.puts:
			p.rival = part.Name
		}
		if !allowed.adds {
			p.entangled = append(p.entangled, part.Columns...)
		}
		p.unvalidated = p.unvalidated || part.Unvalidated
	}
}
