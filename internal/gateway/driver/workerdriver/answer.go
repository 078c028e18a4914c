package workerdriver

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

const maxReason = 1000

// undefinedResult is how TypeScript tells undefined from null: see Return.value_json.
const undefinedResult = "null "

// answerOf says what a worker's answer proves. Only REFUSED and RETRY mean that nothing happened.
func answerOf(r *api.Return, tool *catalog.Tool) driver.Answer {
	value, lost := valueOf(r)
	answer := driver.Answer{Reason: reasonOf(r)}
	switch {
	case r.Kind == api.Return_DONE && lost != "" && tool.Tier == catalog.Read:
		answer.Kind, answer.Reason = driver.Failed, lost
	case r.Kind == api.Return_DONE && lost != "" && tool.Held(): // so any value is an excerpt
		answer.Kind, answer.Long, answer.Reason = driver.Done, value, lost
	case r.Kind == api.Return_DONE:
		answer.Kind, answer.Value, answer.Reason = driver.Done, value, lost
	case r.Kind == api.Return_REFUSED:
		answer.Kind, answer.Value, answer.StatusOnly, answer.NotSent = driver.Refused, value, r.Unrun, r.Unrun
	case r.Kind == api.Return_RETRY:
		answer.Kind, answer.Particular, answer.RetryAfter = driver.Retry, true, time.Duration(r.RetryAfterMs)*time.Millisecond
	case r.Invocation == 0: // the gateway's own word that the worker did not answer
		answer.MayComeLater = r == gatewayLost || r.Message == streamEnded.Message // which may have been forwarded
	case tool.Tier == catalog.Read:
		answer.Kind, answer.Raised = driver.Failed, true
	default:
		answer.Particular = true
	}
	return answer
}

func reasonOf(r *api.Return) string {
	return strings.ToValidUTF8(fmt.Sprintf("%.*s", maxReason, r.Message), "?")
}

// valueOf returns a worker's value as compact JSON, and says why the workflow cannot be given it, if so.
// A value that comes with such a reason is kept for the call's undo.
func valueOf(r *api.Return) (value []byte, lost string) {
	if r.ValueJson == "" {
		return nil, cmp.Or(reasonOf(r), "its result is missing")
	}
	if r.ValueJson == undefinedResult {
		return []byte(undefinedResult), reasonOf(r)
	}
	value, err := jsontext.AppendFormat(nil, r.ValueJson)
	switch {
	case err != nil:
		return nil, "its result is not JSON"
	case len(value) > catalog.MaxHostedAnswer:
		return nil, tooLong(value)
	}
	return value, reasonOf(r)
}
