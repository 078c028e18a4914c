package apiserver

import (
	"context"

	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// checkQuoted refuses a `done` whose result lacks a part that a later effect quotes.
// That word is final, so the later effect would be parked, and nothing could supply the part any more.
func (a admin) checkQuoted(ctx context.Context, r *api.ResolveRequest) error {
	if r.Action != api.ResolveRequest_DONE || r.Effect == 0 {
		return nil
	}
	page := &api.ListParkedRequest{After: r.Effect - 1, Limit: 1}
	reply, err := a.gateway.LeaderClient.Ask(ctx, &wire.Query{Body: &wire.Query_Parked{Parked: page}})
	if err != nil {
		return err
	}
	for _, e := range reply.GetParked() {
		var payload wire.Payload
		if e.Id != r.Effect || e.Undo || payload.UnmarshalVT(e.Payload) != nil {
			continue
		}
		for _, path := range payload.ReferencedPaths {
			part, value := "its result", gjson.Parse(r.ResultJson)
			if path != "" {
				part, value = "the member "+path+" of its result", value.Get(path)
			}
			if value.Type == gjson.Null { // or missing. No placeholder is filled with either
				return api.Errorf(api.Error_INVALID, "effect %d stays parked, since a later effect of workflow %q quotes %s. "+
					"Ask %s what it made, and give that as the result", r.Effect, e.Workflow, part, e.Service)
			}
		}
	}
	return nil
}
