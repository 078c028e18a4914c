//go:build integration

package pgdriver_test

import "testing"

func TestADriverCouldRelayOnlyWhileItGetsSessions(t *testing.T) {
	runAll(t, map[string]func(*lab){"its role has a limit": func(l *lab) {
		l.startAsUser(stockSchema, stockConfig)
		limit := "ALTER ROLE " + l.db.Text(l, "SELECT current_database()") + " CONNECTION LIMIT "
		l.db.Run(l, limit+"0")
		if l.driver.CouldRelay() {
			l.Fatal("it could, though it has never reached the database")
		}
		l.db.Run(l, limit+"-1")
		l.await(l.driver.CouldRelay)
		l.db.Run(l, limit+"0")
		if verdicts, _ := l.driver.Decide(l.Context(), soon(), l.batch(steps{l.add("stock/a", 1)})); len(verdicts) > 0 || l.driver.CouldRelay() {
			l.Fatalf("it could, though its lane has had no session, and the verdicts %v", verdicts)
		}
		l.db.Run(l, limit+"-1")
		l.await(l.driver.CouldRelay)
	}})
}
