//go:build integration

package node_test

import (
	"net/http"
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

func TestASecondDatabaseWaitsForTheUpgrade(t *testing.T) {
	t.Parallel()
	a := pgtest.Start(t)
	w := withDatabases(t, nil, a, a.Another(t)).launchBeforeTheSwitch().begin("w")
	w.call("add_a", "{'key':'x','n':1}").has("answer.kind", "OK")
	w.call("get_b", "{'key':'x'}").fails(http.StatusBadRequest, "INVALID", "upgrade finish")
	w.commit().has("outcome.state", "COMMITTED")
	wantCounts(t, "6", a)
}
