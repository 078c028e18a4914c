package stub

import (
	"net/http"
	"slices"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// inventory is a database of integers with versions. A record's version starts
// at 0, grows by one with each write, and survives a delete.
type inventory struct {
	env      Env
	records  table[string, record]
	verdicts table[digest, verdict] // by idempotency key
}

type record struct {
	value   int64
	exists  bool
	version uint64
}

// row is a record in JSON. In a write, Version is the one it must follow.
type row struct {
	Key     string `json:"key,omitempty"`
	Value   *int64 `json:"value"`
	Version uint64 `json:"version"`
}

func (r record) row(key string) row {
	if !r.exists {
		return row{key, nil, r.version}
	}
	return row{key, &r.value, r.version}
}

type writes struct {
	Writes []row `json:"writes"`
}

func (w writes) missing() string {
	if slices.ContainsFunc(w.Writes, func(r row) bool { return r.Key == "" }) {
		return "key"
	}
	return missingIf(len(w.Writes) == 0, "writes")
}

func (inv *inventory) Receive(req Request) Call {
	if key, ok := req.gets("/records/"); ok {
		return Call{Key: key, Apply: func() Answer { return inv.get(key) }}
	}
	if req.posts("/writes") {
		return withBody(req, func(req Request, w writes) Call {
			return Call{Apply: func() Answer { return inv.writeAll(req, w.Writes) }}
		})
	}
	if req.posts("/decisions") {
		return withBody(req, inv.receiveDecision)
	}
	return noRoute(req)
}

func (inv *inventory) get(key string) Answer {
	s := inv.records.lock(key)
	r := inv.read(s, key)
	s.Unlock()
	return jsonAnswer(http.StatusOK, r.row(""))
}

func (inv *inventory) read(s *shard[string, record], key string) record {
	r, written := s.rows[key]
	if !written {
		r.value, r.exists = inv.env.initial(key, workload.Record)
	}
	return r
}

// writeAll applies writes in order up to the first mismatch. No other request
// comes between them.
func (inv *inventory) writeAll(req Request, rows []row) Answer {
	keys := make([]string, len(rows))
	for i, w := range rows {
		keys[i] = w.Key
	}
	answer := Answer{Status: http.StatusOK, Body: []byte("{}")}
	inv.records.withAll(keys, func() {
		for _, w := range rows {
			s := &inv.records.shards[shardOf(w.Key)]
			if current := inv.read(s, w.Key); current.version != w.Version {
				answer = jsonAnswer(http.StatusConflict, current.row(w.Key))
				return
			}
			inv.write(req, s, w)
		}
	})
	return answer
}

func (inv *inventory) write(req Request, s *shard[string, record], w row) {
	r := record{version: w.Version + 1}
	if w.Value != nil {
		r.value, r.exists = *w.Value, true
	}
	s.set(w.Key, r)
	inv.env.log(req, history.Effect{Kind: history.Write, Key: w.Key, Value: r.value, Version: r.version})
}

func (inv *inventory) State() []history.State {
	return stateOf(&inv.records, func(r record) (int64, bool) { return r.value, r.exists })
}
