package stub

import (
	"fmt"
	"math"
	"net/http"
	"slices"
)

// decision is a workflow's steps, which the inventory applies wholly or not at all.
type decision struct {
	Steps []step `json:"steps"`
}

type step struct {
	Op      string `json:"op"`
	Key     string `json:"key"`
	Value   *int64 `json:"value"`
	Amount  int64  `json:"amount"`
	Min     *int64 `json:"min"`
	Max     *int64 `json:"max"`
	Granted bool   `json:"granted"`
}

type verdict struct {
	Key     string `json:"key"`
	Verdict string `json:"verdict"`
	Reason  string `json:"reason,omitempty"`
	Step    int    `json:"step,omitempty"`
	Found   *int64 `json:"found"`
}

func (d decision) missing() string {
	known := []string{"expect", "check", "add", "put", "delete"}
	if slices.ContainsFunc(d.Steps, func(s step) bool { return s.Key == "" || !slices.Contains(known, s.Op) }) {
		return "a step's key or op"
	}
	return missingIf(len(d.Steps) == 0, "steps")
}

func (inv *inventory) receiveDecision(req Request, d decision) Call {
	if req.Key == "" {
		return answering(failure(http.StatusBadRequest, "Idempotency-Key is missing"))
	}
	return Call{Apply: func() Answer {
		// Every verdict is remembered. Otherwise a late copy of a refused request could be accepted after its workflow's abort.
		id := digestOf(req.Key)
		s := inv.verdicts.lock(id)
		defer s.Unlock()
		v, decided := s.rows[id]
		if !decided {
			v = inv.decide(req, d.Steps)
			v.Key = req.Key
			s.set(id, v)
		}
		return jsonAnswer(http.StatusOK, v)
	}}
}

func (inv *inventory) decide(req Request, steps []step) (v verdict) {
	keys := make([]string, len(steps))
	for i, s := range steps {
		keys[i] = s.Key
	}
	inv.records.withAll(keys, func() {
		var writes []row
		writes, v = inv.rehearse(steps)
		for _, w := range writes {
			inv.write(req, &inv.records.shards[shardOf(w.Key)], w)
		}
	})
	return v
}

// rehearse returns the writes that the steps make, and none unless the verdict is "accepted".
func (inv *inventory) rehearse(steps []step) (writes []row, _ verdict) {
	rows := map[string]row{}
	for i, s := range steps {
		current, used := rows[s.Key]
		if !used {
			current = inv.read(&inv.records.shards[shardOf(s.Key)], s.Key).row(s.Key)
		}
		after, written, holds := s.apply(current.Value)
		switch {
		case !holds:
			return nil, verdict{Verdict: "stale", Step: i + 1, Found: current.Value}
		case written && after != nil && inv.exceeds(s.Key, *after):
			return nil, verdict{Verdict: "refused", Step: i + 1, Reason: fmt.Sprintf("%s cannot hold %d", s.Key, *after)}
		case written:
			writes = append(writes, row{s.Key, after, current.Version})
			rows[s.Key] = row{s.Key, after, current.Version + 1}
		}
	}
	return writes, verdict{Verdict: "accepted"}
}

// apply reports whether the step gets the answer that its workflow was given.
func (s step) apply(value *int64) (after *int64, written, holds bool) {
	var n int64
	if value != nil {
		n = *value
	}
	switch s.Op {
	case "expect":
		return value, false, (value == nil) == (s.Value == nil) && (value == nil || n == *s.Value)
	case "put":
		return s.Value, true, true
	case "delete":
		return nil, true, true
	}
	overflows := s.Amount > 0 && n > math.MaxInt64-s.Amount || s.Amount < 0 && n < math.MinInt64-s.Amount
	sum := n + s.Amount
	granted := !overflows && (s.Min == nil || sum >= *s.Min) && (s.Max == nil || sum <= *s.Max)
	return &sum, s.Op == "add" && granted, granted == s.Granted
}

// exceeds is the inventory's one constraint: the max of the key's keyspace, if it has one.
func (inv *inventory) exceeds(key string, value int64) bool {
	keyspace := inv.env.Workload.KeyspaceOf(key)
	return keyspace != nil && keyspace.Max != nil && value > *keyspace.Max
}
