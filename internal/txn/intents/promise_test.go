package intents

import (
	"testing"

	"sluice/internal/transport/wire"
)

func TestOnlyALaneEndsAPromiseWhoseWritesMayBePrepared(t *testing.T) {
	yes, p := &wire.Verdict{Kind: wire.Verdict_ACCEPTED}, &wire.Promise{Stage: wire.Promise_APPLYING}
	for stops := 1; stops <= 2; stops++ {
		var final *wire.Verdict
		if p.Stage, final = transition(p, yes, false, true, true); final != nil || p.Stage != wire.Promise_RELEASING {
			t.Fatalf("after stop %d, done gives the stage %v and the verdict %v", stops, p.Stage, final)
		}
	}
	if _, final := transition(p, yes, false, false, true); final.GetKind() != wire.Verdict_ACCEPTED {
		t.Fatalf("its release gives %v", final)
	}
}
