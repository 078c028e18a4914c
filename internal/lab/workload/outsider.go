package workload

import (
	"iter"
	"time"
)

// Outsider is another program, which changes records or accounts without going through the runtime.
type Outsider struct {
	Verb     Verb // Restock, Put, Credit or Charge
	Keyspace *Keyspace
	Rate     float64 // Poisson arrivals a second, for as long as the load lasts
	QtyLow   int64
	QtyHigh  int64
}

// OutsideChange is one scheduled change by an outsider.
type OutsideChange struct {
	Index uint64        // from 0, among the changes of its outsider
	At    time.Duration // since the start of the load
	Key   string
	Qty   int64
}

// OutsideChanges yields the schedule of w.Outsiders[outsider] in order.
func (w *Workload) OutsideChanges(seed uint64, outsider int) iter.Seq[OutsideChange] {
	return func(yield func(OutsideChange) bool) {
		o := w.Outsiders[outsider]
		r := NewRand(seed, "outsider", uint64(outsider))
		var index uint64
		for t := r.gap(o.Rate); t < w.Duration().Seconds(); t += r.gap(o.Rate) {
			change := OutsideChange{
				Index: index,
				At:    time.Duration(t * float64(time.Second)),
				Key:   r.keyOutside(o.Keyspace, nil),
				Qty:   o.QtyLow + r.Below(o.QtyHigh-o.QtyLow+1),
			}
			if !yield(change) {
				return
			}
			index++
		}
	}
}

type outsiderTable struct {
	Step string   `toml:"step"`
	Rate *float64 `toml:"rate"`
	Qty  []int64  `toml:"qty"`
}

func (p *parser) outsider(key string, t outsiderTable, keys map[string]*Keyspace) Outsider {
	var shape Shape
	step := p.step(key+".step", t.Step, &shape, keys)
	oneOf(p, key+".step", step.Verb, Restock, Put, Credit, Charge)
	p.require(!step.Optional, key+".step", "%q: an outsider's step takes no question mark", t.Step)
	if step.Verb.Service() == Inventory {
		p.requirePostgres(key+".step", Inventory)
	}
	p.require(t.Rate != nil, key+".rate", "is missing")
	o := Outsider{Verb: step.Verb, Rate: p.amount(key+".rate", orDefault(t.Rate, 0))}
	o.QtyLow, o.QtyHigh = p.qty(key+".qty", t.Qty)
	if step.Slot != NoSlot {
		o.Keyspace = shape.Slots[step.Slot].Keyspace
	}
	return o
}
