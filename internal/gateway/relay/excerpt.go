package relay

import (
	"sluice/internal/jsonvalue"
	"sluice/internal/transport/wire"
)

// keepExcerpt takes the result of a call whose answer was longer than max_answer, and gives it the parts that other requests need.
// No workflow or stage is shown those. Otherwise:
//
//	an order answers with its number and a label of 300 KB      the answer is dropped
//	a mail quotes the number, or an undo needs it               that is parked, and the order stands
func (d *delivery) keepExcerpt(result *wire.Result) {
	var payload wire.Payload
	if d.call.Undo || payload.UnmarshalVT(d.job.Effects[0].Payload) != nil {
		return
	}
	excerpt := jsonvalue.Excerpt(d.longAnswer, append(d.Catalog().NeededOf(d.call.Tool), payload.ReferencedPaths...))
	if excerpt != nil && len(excerpt) <= d.service.MaxAnswer {
		result.Value, result.Excerpt = excerpt, true
	}
}
