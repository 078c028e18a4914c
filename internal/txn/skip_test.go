package txn

import (
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func TestAClusterThatNoTestHasStartedSkipsNoTime(t *testing.T) {
	w := newWorld(t)
	w.playSeam("grant w", "take w", "submit refund delay=1h")
	fixture := &wire.Join{Level: wire.Level, Identity: &wire.Identity{Cluster: "other", Throwaway: true}}
	w.log(2, &wire.Command{Body: &wire.Command_Join{Join: fixture}}, nil)
	var refusal *api.Error
	w.log(2, &wire.Command{Body: &wire.Command_SkipUntilMs{SkipUntilMs: 1 << 40}}, func(r *wire.Reply) { refusal = r.Error })
	if got := w.playSeam("tick 1s"); refusal == nil || w.machine.log.SkippedMs != 0 || strings.Contains(got, "refund") {
		t.Errorf("a skip is told %v, and then:\n%s", refusal, got)
	}
}
