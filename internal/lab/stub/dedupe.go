package stub

import (
	"crypto/sha256"
	"net/http"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// dedupe is a service's memory of the requests it has answered: by idempotency
// key, by reference, or not at all. It forgets nothing for the length of a run.
type dedupe struct {
	mode    workload.Dedupe
	now     func() history.Time
	answers table[digest, remembered]
}

// digest stands for a key or reference of any length.
type digest [16]byte

func digestOf(name string) digest {
	sum := sha256.Sum256([]byte(name))
	return digest(sum[:])
}

// remembered is an Answer without pointers, so that the garbage collector need
// not walk millions of them. Every answer to an effect fits.
type remembered struct {
	status uint16
	length uint8
	body   [69]byte
}

func remember(a Answer) remembered {
	r := remembered{status: uint16(a.Status), length: uint8(len(a.Body))}
	if copy(r.body[:], a.Body) < len(a.Body) {
		panic("stub: answer too long to remember: " + string(a.Body))
	}
	return r
}

func (r remembered) answer() Answer {
	return Answer{Status: int(r.status), Body: r.body[:r.length]}
}

// guard returns the call that applies an effect under the service's rule for repeats.
func (d *dedupe) guard(req Request, memo string, apply func() Answer) Call {
	switch {
	case d.mode == workload.DedupeKey && req.Key != "":
		return Call{Memo: memo, Apply: func() Answer { return d.once(req.Key, apply) }}
	case d.mode == workload.DedupeLookup:
		return Call{Memo: memo, Apply: func() Answer { return d.beforeDeadline(req, apply) }}
	}
	return Call{Memo: memo, Apply: apply}
}

func (d *dedupe) once(key string, apply func() Answer) Answer {
	id := digestOf(key)
	s := d.answers.lock(id)
	defer s.Unlock()
	if first, ok := s.rows[id]; ok {
		return first.answer()
	}
	a := apply()
	s.set(id, remember(a))
	return a
}

// beforeDeadline reads the clock under the reference's lock. Otherwise a request
// could pass the check, stall, and land after a lookup had said "not seen" past
// the deadline.
//
// A refusal is not remembered: a lookup's 200 says that the effect happened.
func (d *dedupe) beforeDeadline(req Request, apply func() Answer) Answer {
	id := digestOf(req.Reference)
	s := d.answers.lock(id)
	defer s.Unlock()
	if req.Deadline != 0 && d.now() >= req.Deadline {
		return Answer{}
	}
	a := apply()
	if _, seen := s.rows[id]; !seen && a.Status == http.StatusOK {
		s.set(id, remember(a))
	}
	return a
}

// lookupOrNoRoute receives a request that is none of the service's own.
func (d *dedupe) lookupOrNoRoute(req Request) Call {
	reference, ok := req.gets("/lookup/")
	if !ok || d.mode != workload.DedupeLookup {
		return noRoute(req)
	}
	return Call{Apply: func() Answer { return d.lookup(reference) }}
}

func (d *dedupe) lookup(reference string) Answer {
	id := digestOf(reference)
	s := d.answers.lock(id)
	defer s.Unlock()
	if first, ok := s.rows[id]; ok {
		return first.answer()
	}
	a := failure(http.StatusNotFound, "not seen")
	a.Looked = d.now()
	return a
}
