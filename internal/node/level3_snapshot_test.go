package node_test

import (
	"net/http"
	"testing"
)

func TestASnapshotWaitsForTheUpgrade(t *testing.T) {
	t.Parallel()
	c := prepare(t).launchBeforeTheSwitch()
	c.named("s").send("Begin", "'snapshot':true").fails(http.StatusBadRequest, "INVALID", "upgrade finish")
}
