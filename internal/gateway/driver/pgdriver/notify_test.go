//go:build integration

package pgdriver_test

import "testing"

// The batch is made again because of its notifications, and in a new session because of its setting.
func TestANewSessionKnowsOfHiddenNotifications(t *testing.T) {
	runAll(t, map[string]func(*lab){"after a setting was defined": func(l *lab) {
		l.start(notesSchema(authorSQL)+trigger("tell", "AFTER INSERT ON notes", "EXECUTE reverse('slebal YFITON')"), notesConfig)
		intents := []steps{{l.put("notes/a", `{}`)}, {l.put("notes/b", `{}`), l.call("act", "{}")}}
		l.wantVerdicts(l.settle(l.finish(l.batch(intents...)), intents...), "accepted accepted")
		l.want("SELECT count(*) FROM notes WHERE author = 'system'", "2")
	}})
}
