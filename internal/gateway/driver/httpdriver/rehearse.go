package httpdriver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

var _ driver.Rehearser = (*Driver)(nil)

// Rehearse implements driver.Rehearser with a decide request that no store can accept. It ends with the same check
// twice, once as granted and once as not. One of the two is stale, so nothing is applied, and the verdict says what it found.
func (d *Driver) Rehearse(ctx context.Context, deadline time.Time, steps []driver.Step) driver.Answer {
	writes := len(steps) - 1
	yes, no := steps[writes], steps[writes]
	yes.Op = &wire.Op{Kind: wire.Op_CHECK, Min: new(int64(1))}
	no.Op = &wire.Op{Kind: wire.Op_CHECK, Min: new(int64(1)), Refused: true}
	steps = append(slices.Clone(steps[:writes]), yes, no)
	for range writes + 1 {
		intent := driver.Intent{Key: driver.SpellKey(uuid.New(), driver.KeyFormOf(d.service)), Steps: steps}
		verdicts, answer := d.Decide(ctx, deadline, &driver.Batch{Intents: []driver.Intent{intent}})
		if answer.Kind != driver.Done {
			return answer
		}
		switch v := verdicts[0]; {
		case v.Kind == wire.Verdict_REFUSED:
			return driver.Answer{Kind: driver.Refused, Reason: v.Reason}
		case v.Kind != wire.Verdict_STALE || v.Step == 0:
			reason := fmt.Sprintf(`service %s must answer a step that is stale with its "step" and what it "found"`, d.service.Name)
			return driver.Answer{Kind: driver.Refused, Reason: reason}
		case int(v.Step) > writes:
			answer.Value = v.Found
			return answer
		default:
			// On the value as it is stored, this add gets the other answer.
			add := steps[v.Step-1].Op
			steps[v.Step-1].Op = &wire.Op{Kind: add.Kind, Field: add.Field, Delta: add.Delta, Min: add.Min, Max: add.Max, Refused: !add.Refused}
		}
	}
	return driver.Answer{Kind: driver.Retry, Particular: true, Reason: "the records keep changing"}
}
