package node_test

import (
	"net/http"
	"strconv"
	"testing"
)

func scheduleAlone(owner string) string {
	return `{"text":` + strconv.Quote(`schedules.job = { cron = "* * * * * *", owner = "`+owner+`" }`) + "}"
}

func TestAScheduleWithAnOwnerRunsInAClusterWithoutTokens(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.curl("Configure", scheduleAlone("agents")).has("version", "1")
	c.await("a run is submitted", func() bool { return c.curl("ListSubmissions", "{}").Get("submissions.0").Exists() })
	c.curl("ListSubmissions", "{}").has("submissions.0.name", "job")
}

func TestAScheduleNeedsAnOwnerThatHasAToken(t *testing.T) {
	t.Parallel()
	operator := guarded(t)["operator"]
	operator.curl("Configure", scheduleAlone("anne")).fails(http.StatusBadRequest, "INVALID", "schedules.job.owner")
	operator.curl("Configure", scheduleAlone("ann")).has("version", "1")
}
