package outbox

import "sluice/internal/wire"

type Ahead struct {
	rows      []*effect
	effects   []*wire.Effect
	jobs      []*wire.JobRow
	lanes     []string
	pointers  []*wire.Pointer
	followers []uint64
	sum       uint64
}

func (o *Outbox) LookAhead(a *Ahead, ids []uint64) []*wire.Effect {
	a.rows, a.jobs = o.effects.Ahead(ids, a.rows[:0]), o.jobs.Ahead(ids, a.jobs[:0])
	a.effects, a.lanes, a.followers = a.effects[:0], a.lanes[:0], a.followers[:0]
	for _, e := range a.rows {
		a.sum += e.Id + uint64(e.Grants) + uint64(len(e.Writes)) + e.links.Try + e.links.Heir
		a.effects = append(a.effects, &e.Effect)
	}
	for _, j := range a.jobs {
		a.sum += j.Grant + j.Command
	}
	for _, e := range a.rows {
		a.lanes, a.followers = append(a.lanes, e.Links.Lanes...), append(a.followers, e.Links.Followers...)
	}
	a.pointers = o.lanes.Ahead(a.lanes, a.pointers[:0])
	a.rows = o.effects.Ahead(a.followers, a.rows[:0])
	for _, e := range a.rows {
		a.sum += e.Id + uint64(e.Grants) + uint64(len(e.Writes)) + e.links.Try + e.links.Heir
	}
	for _, e := range a.rows {
		for i := 0; i < len(e.Payload); i += 64 {
			a.sum += uint64(e.Payload[i])
		}
	}
	return a.effects
}
