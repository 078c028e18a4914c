package run

import (
	"context"

	"sluice/api"
	"sluice/internal/catalog"
)

// checkDatabasesDiffer fails a call that would have its run write to a database through one service, and use it through another.
// Each service has a transaction of its own, so otherwise:
//
//	the run puts an invoice's line through one     it sums the lines through the other, and commits a total without that line
func (t *Attempt) checkDatabasesDiffer(ctx context.Context, c *Call) (*api.Answer, error) {
	if c.invalid != nil || !c.Tool.DecidedInLane() || !c.Tool.Service.Joins {
		return nil, nil
	}
	for _, earlier := range t.calls[:c.index] {
		joins := earlier.counts() && c.Tool.Joins(earlier.Tool) && c.Tool.Service.Name != earlier.Tool.Service.Name
		if !joins || !c.Tool.InLane() && !earlier.Tool.InLane() {
			continue
		}
		pair := [2]*catalog.Service{c.Tool.Service, earlier.Tool.Service}
		if pair == t.apart || pair == [2]*catalog.Service{t.apart[1], t.apart[0]} {
			continue
		}
		var same bool
		if err := t.callService(ctx, c, func() (_ []*api.ServiceWait, err *api.Error) {
			same, err = t.runner.Relay.SameDatabase(ctx, c.Tool.Service, earlier.Tool.Service)
			return nil, err
		}); err != nil {
			return nil, err
		}
		if same {
			return t.tagAnswer(c, failed(api.Errorf(api.Error_INVALID, "%s and call %d, %s, would not see each other's writes, because services %s and %s "+
				"are the same database: give both tools one service", c.Tool.Name, earlier.index, earlier.Tool.Name, c.Tool.Service.Name, earlier.Tool.Service.Name)), nil), nil
		}
		t.apart = pair
	}
	return nil, nil
}
