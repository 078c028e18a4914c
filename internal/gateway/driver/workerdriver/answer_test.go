package workerdriver

import (
	"testing"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

func TestARefusalByTheSDKSaysNothingOfEarlierRuns(t *testing.T) {
	for _, unrun := range []bool{false, true} {
		answer := answerOf(&api.Return{Invocation: 1, Kind: api.Return_REFUSED, Unrun: unrun}, &catalog.Tool{Tier: catalog.Reversible})
		if answer.Kind != driver.Refused || answer.StatusOnly != unrun || answer.NotSent != unrun {
			t.Errorf("with unrun %v, the answer is %+v", unrun, answer)
		}
	}
}
