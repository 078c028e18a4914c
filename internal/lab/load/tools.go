package load

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// This file turns steps into tool calls. Arguments are written by hand because
// the generator's CPU is reported, and reflection would be much of it.

// prepare works out a step's key and amount from what the run has read so far.
func (s *Script) prepare(index int) history.Step {
	step := s.plan.Shape.Steps[index]
	made := history.Step{Verb: history.ParseVerb(string(step.Verb)), Key: s.plan.Key(step)}
	qty := s.plan.Qty
	switch made.Verb {
	case history.Check, history.Reserve, history.Restock:
		made.Amount = qty
	case history.Put:
		made.Amount = s.lastGet(made.Key) + qty
	case history.Rewrite:
		made.Amount = (31*s.lastGet(made.Key) + qty) % 1_000_003
	case history.Charge, history.Credit:
		made.Amount = qty + s.surcharge()
	}
	return made
}

func (s *Script) lastGet(key string) int64 {
	for _, step := range slices.Backward(s.last.Steps) {
		if step.Verb == history.Get && step.Key == key {
			return step.Value
		}
	}
	return 0
}

func (s *Script) surcharge() int64 {
	if !s.plan.Shape.Priced {
		return 0
	}
	var sum int64
	for _, step := range s.last.Steps {
		if step.Verb == history.Get || step.Verb == history.Balance {
			sum += step.Value
		}
	}
	return sum % 10
}

func (s *Script) request(step history.Step, index int) (tool string, arguments []byte) {
	tool, o := step.Verb.String(), append(make(object, 0, 96), '{')
	memo := s.last.Memo(index)
	switch step.Verb {
	case history.Get:
		o = o.text("key", step.Key)
	case history.Check, history.Reserve, history.Restock:
		o = o.text("key", step.Key).number("qty", step.Amount)
	case history.Put, history.Rewrite:
		tool, o = "put", s.record(o.text("key", step.Key), step.Amount)
	case history.Balance:
		o = o.text("account", step.Key)
	case history.Charge, history.Credit:
		o = o.text("account", step.Key).number("amount", step.Amount).text("memo", memo.String())
	case history.Book:
		o = o.text("subject", step.Key).text("memo", memo.String()).padding(memo, s.plan.Shape.Payload)
	case history.Mail:
		body := history.MailBody(s.last.Steps, s.reference)
		o = o.text("subject", step.Key).text("memo", memo.String()).text("body", body).padding(memo, s.plan.Shape.Payload)
	}
	if s.hasSoleWriter(step, index) {
		tool = "own_" + tool
	}
	return tool, append(o, '}')
}

func (s *Script) hasSoleWriter(step history.Step, index int) bool {
	return step.Verb.Service() == workload.Inventory && s.plan.Shape.Slots[s.plan.Shape.Steps[index].Slot].Keyspace.SoleWriter
}

func (s *Script) entry(step history.Step, index int) []byte {
	row := object("{").text("account", step.Key).number("amount", step.Signed())
	return append(append(object("{").text("id", s.last.Memo(index).String()).field("entry"), row...), "}}"...)
}

// reference quotes the reference of the booking that a step has made.
func (s *Script) reference(step int) string {
	if whole := s.steps[step].placeholder; whole != "" {
		return strings.TrimSuffix(whole, "}}") + ".reference}}"
	}
	return history.Reference(step)
}

// record adds the value that a put stores.
func (s *Script) record(o object, value int64) object {
	if !s.inDatabase(history.Put) {
		return o.number("value", value)
	}
	return append(strconv.AppendInt(append(o.field("value"), `{"n":`...), value, 10), '}')
}

// object is a JSON object that lacks its closing brace.
type object []byte

func (o object) field(name string) object {
	if len(o) > 1 {
		o = append(o, ',')
	}
	return append(append(append(o, '"'), name...), `":`...)
}

func (o object) text(name, value string) object { return strconv.AppendQuote(o.field(name), value) }

func (o object) number(name string, value int64) object {
	return strconv.AppendInt(o.field(name), value, 10)
}

// padding adds size letters that are the same in every run of a step. They are
// random, or a store that compresses would carry them for nothing.
func (o object) padding(memo history.Memo, size int) object {
	o = append(slices.Grow(o.field("padding"), size+3), '"')
	r := workload.NewRand(uint64(memo.Workflow), "padding", uint64(memo.Step))
	for size > 0 {
		piece := noise()[r.Below(int64(len(noise()))):]
		piece = piece[:min(size, len(piece))]
		o, size = append(o, piece...), size-len(piece)
	}
	return append(o, '"')
}

var noise = sync.OnceValue(func() []byte {
	letters, r := make([]byte, 256<<10), rand.NewPCG(1, 1)
	for i := range letters {
		letters[i] = 'a' + byte(r.Uint64()%26)
	}
	return letters
})

// valueOf reads the answer to a get, balance or quote. Other answers count as 0.
func (s *Script) valueOf(verb history.Verb, value []byte) (int64, error) {
	switch {
	case verb == history.Get && s.inDatabase(verb):
		value = []byte(gjson.GetBytes(value, "n").Raw)
	case verb == history.Balance && s.inDatabase(verb):
		value = []byte(gjson.GetBytes(value, "balance").Raw)
	}
	switch verb {
	case history.Get, history.Balance:
		return strconv.ParseInt(string(value), 10, 64)
	case history.Quote:
		return strconv.ParseInt(gjson.GetBytes(value, "price").Raw, 10, 64)
	}
	return 0, nil
}

// scopeOf lists the keys of a declared workflow's branches, and the resources that they stand for.
func scopeOf(plans []workload.Plan) (keys, resources []string) {
	for _, plan := range plans {
		keys = append(keys, plan.Keys...)
		for i, slot := range plan.Shape.Slots {
			collection := slot.Keyspace.Kind.Service()
			if slot.Keyspace.SoleWriter {
				collection = "orders"
			}
			resources = append(resources, collection+"/"+plan.Keys[i])
		}
		for _, step := range plan.Shape.Steps {
			switch step.Verb {
			case workload.Book:
				resources = append(resources, "booking/"+plan.Key(step))
			case workload.Mail:
				resources = append(resources, "mail/"+plan.Key(step))
			}
		}
	}
	slices.Sort(keys)
	slices.Sort(resources)
	return slices.Compact(keys), slices.Compact(resources)
}
