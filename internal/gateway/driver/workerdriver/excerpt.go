package workerdriver

import (
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/jsonvalue"
)

// Shorten cuts a result that is too long to keep down to the parts that later calls quote, which its ticket names.
// It precedes every other use of an answer, so those parts reach the log by any way that the answer takes. Otherwise:
//
//	an order returns its number and a label of 300 KB     the result is dropped     the mail that quotes the number is parked
func (w *Workers) Shorten(r *api.Return) {
	if r.Kind != api.Return_DONE || len(r.ValueJson) <= catalog.MaxHostedAnswer {
		return
	}
	value, err := jsontext.AppendFormat(nil, r.ValueJson)
	if ticket := w.redeem(r.Ticket); ticket != nil && err == nil && len(value) > catalog.MaxHostedAnswer {
		r.ValueJson, r.Message = string(jsonvalue.Excerpt(value, ticket.QuotedPaths)), tooLong(value)
	}
}

func tooLong(value []byte) string {
	return fmt.Sprintf("its result has %d bytes, and the limit is %d", len(value), catalog.MaxHostedAnswer)
}
