package pgdriver

// A note is a row of sluice_progress that a gateway writes unasked, perhaps in an empty database that awaits a dump.
// Its key ends with the time of its writing, so that no dump has that key. Otherwise:
//
//	pg_restore meets a duplicate key, and skips all of sluice_progress     a replay repeats the commits that the dump has

const (
	noteNameSQL  = `split_part(lane, ' #', 1)`
	noteEndSQL   = `' #' || extract(epoch FROM clock_timestamp())::text`
	storeNoteSQL = `INSERT INTO sluice_progress (lane, intent_id) SELECT $1::text || ` + noteEndSQL + `, $2::numeric
		WHERE NOT EXISTS (SELECT FROM sluice_progress WHERE ` + noteNameSQL + ` = $1 AND intent_id = $2) ON CONFLICT DO NOTHING`
	deleteNoteSQL = `DELETE FROM sluice_progress WHERE ` + noteNameSQL + ` = $1`
)

// storeNote writes nothing while the note is there.
func storeNote(name string, value uint64) query {
	return query{sql: storeNoteSQL, params: texts(name, number(value))}
}

func deleteNote(name string) query { return query{sql: deleteNoteSQL, params: texts(name)} }
