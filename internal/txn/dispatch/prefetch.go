package dispatch

import (
	"sluice/internal/gotune/prefetch"
	"sluice/internal/txn/table"
)

// ExpectOutcome starts to load what is needed to find or remember the outcome of a workflow id, which has that hash.
// Like the others here, it changes nothing.
func (d *Dispatcher) ExpectOutcome(workflow string, hash table.Hash) {
	d.recent.Prefetch(hash)
	if d.builtInHasOutcomes() {
		d.outcomes.Expect(workflow)
	}
}

// ExpectKey starts to load an ordering key, given in two parts. Call it for many, and then FetchExpected.
func (d *Dispatcher) ExpectKey(prefix, rest string) {
	hash := table.HashName(d.name.Join(prefix, rest))
	d.keys.byName.Prefetch(d.trips, hash)
	d.expectedKeys = append(d.expectedKeys, hash)
}

// FetchExpected follows ExpectKey.
func (d *Dispatcher) FetchExpected() {
	for _, hash := range d.expectedKeys {
		if number := d.keys.byName.Likely(hash); number != 0 {
			prefetch.Of(d.trips, d.keys.young.At(number))
		}
	}
	d.expectedKeys = d.expectedKeys[:0]
}

// ExpectNewKeys starts to load the memory for so many new ordering keys.
func (d *Dispatcher) ExpectNewKeys(keys int) { d.keys.young.PrefetchNew(keys) }

// ExpectFinished starts to load what says whether another home awaits an effect.
func (d *Dispatcher) ExpectFinished(effect uint64) { d.awaited.Prefetch(effect) }
