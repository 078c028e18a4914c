package httpdriver

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"sluice/internal/catalog"
	"sluice/internal/catalog/template"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

var _ driver.Decider = (*Driver)(nil)

// maxVerdictBytes is far above max_answer. A verdict quotes a record that another program may have made as long as it
// likes, and a store repeats its verdict, so an intent whose verdict cannot be read keeps its locks.
const maxVerdictBytes = 64 << 20

// step is one element of {@steps}. docs/services.md has the contract.
type step struct {
	Op         string         `json:"op"`
	Collection string         `json:"collection"`
	Key        string         `json:"key"`
	Value      jsontext.Value `json:"value,omitzero"`
	Field      string         `json:"field,omitempty"`
	Amount     *int64         `json:"amount,omitzero"`
	Min        *int64         `json:"min,omitzero"`
	Max        *int64         `json:"max,omitzero"`
	Granted    *bool          `json:"granted,omitzero"`
}

type verdict struct {
	Key     string         `json:"key"`
	Verdict string         `json:"verdict"`
	Reason  string         `json:"reason"`
	Step    int            `json:"step"`
	Found   jsontext.Value `json:"found"`
}

var verdictKinds = map[string]wire.Verdict_Kind{
	"accepted": wire.Verdict_ACCEPTED,
	"stale":    wire.Verdict_STALE,
	"refused":  wire.Verdict_REFUSED,
}

// Vet implements driver.Decider. Nothing is known of an HTTP store's types.
func (d *Driver) Vet(context.Context, time.Time, *driver.Step) driver.Answer {
	return driver.Answer{Kind: driver.Done}
}

// AwaitUnlocked implements driver.Decider. An HTTP store never answers BUSY.
func (d *Driver) AwaitUnlocked(context.Context, time.Time, *catalog.Records, string) driver.Answer {
	return driver.Answer{Kind: driver.Done}
}

// Decide implements driver.Decider for the batch's first intent.
//
// A status is never a verdict. Suppose that the store accepts an intent, its answer is lost, and a proxy
// answers the second request with 404: taking that for a refusal would abort a workflow whose writes stand.
func (d *Driver) Decide(ctx context.Context, deadline time.Time, batch *driver.Batch) ([]*wire.Verdict, driver.Answer) {
	intent := batch.Intents[0]
	steps, origins := stepsOf(intent.Steps)
	list, err := json.Marshal(steps, jsontext.PreserveRawStrings(true))
	if err != nil || d.service.HTTP.Decide == nil {
		return nil, driver.Answer{Kind: driver.Retry, Reason: "the decide request cannot be made"}
	}
	values := &template.Values{Key: intent.Key, Writes: list}
	answer, response := d.exchange(ctx, deadline, d.service.HTTP.Decide, values, d.keyHeader(intent.Key))
	if answer.Kind == driver.Retry || answer.Kind == driver.NoAnswer {
		return nil, answer
	}
	var v verdict
	wellFormed := response.status == http.StatusOK && !response.tooLong &&
		json.Unmarshal(response.body, &v, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true)) == nil
	kind, known := verdictKinds[v.Verdict]
	if !wellFormed || !known || v.Key != intent.Key {
		answer.Kind, answer.StatusOnly, answer.Particular = driver.NoAnswer, false, isFromService(response)
		answer.Reason = fmt.Sprintf("service %s answered %d, which is not a verdict under the request's key: %.200s",
			d.service.Name, response.status, d.shown(response))
		return nil, answer
	}
	decided := &wire.Verdict{Kind: kind, Number: intent.Number}
	if kind != wire.Verdict_ACCEPTED {
		decided.Reason = fmt.Sprintf("service %s answered %s", d.service.Name, d.secrets.Quote(v.Reason))
	}
	// Half of a surrogate pair, once mended, would be written back altered. A load says what is wrong with either value.
	if len(v.Found) > d.service.MaxAnswer || !v.Found.IsValid() {
		v.Found = nil
	}
	// A stale step is of no use to the gateway without what it found.
	if v.Step >= 1 && v.Step <= len(steps) && (kind == wire.Verdict_REFUSED || kind == wire.Verdict_STALE && v.Found != nil) {
		decided.Step = uint32(origins[v.Step-1] + 1)
		if v.Found != nil && v.Found.Kind() != 'n' {
			decided.Found, _ = jsontext.AppendFormat(nil, v.Found) // it has been parsed once
		}
	}
	return []*wire.Verdict{decided}, driver.Answer{Kind: driver.Done, ServiceTime: answer.ServiceTime}
}

// stepsOf returns the steps to send, and the position in the intent that each came from.
func stepsOf(intended []driver.Step) (steps []step, origins []int) {
	for i, s := range intended {
		if s.Exact {
			expect := step{Op: "expect", Collection: s.Records.Name, Key: s.Key, Value: s.Before}
			if len(s.Before) == 0 {
				expect.Value = null
			}
			steps, origins = append(steps, expect), append(origins, i)
			if !record.Writes(s.Op) {
				continue
			}
		}
		next := step{Op: strings.ToLower(s.Op.Kind.String()), Collection: s.Records.Name, Key: s.Key}
		switch s.Op.Kind {
		case wire.Op_PUT:
			next.Value = s.Op.Value
		case wire.Op_ADD, wire.Op_CHECK:
			next.Field, next.Min, next.Max, next.Granted = s.Op.Field, s.Op.Min, s.Op.Max, new(!s.Op.Refused)
		}
		if s.Op.Kind == wire.Op_ADD {
			next.Amount = &s.Op.Delta
		}
		steps, origins = append(steps, next), append(origins, i)
	}
	return steps, origins
}
