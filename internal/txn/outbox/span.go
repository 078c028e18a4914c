package outbox

import "slices"

// spanBits divides effect ids into spans of about a million, which is some tens of seconds under load.
const spanBits = 20

// CountInSpan keeps count of the effects that are owed in each span. The orderer also counts here those that other homes have.
func (o *Outbox) CountInSpan(id uint64, n int64) {
	if isRescue(id) { // its purchase is counted
		return
	}
	span := id >> spanBits
	row := o.spans.Edit(span)
	if row == nil {
		row = o.spans.Insert(span)
		row.Span, row.First = span, id
	}
	row.Owed += n
	if row.Owed == 0 {
		o.spans.Delete(span)
	}
}

// OwesAny reports whether an effect is owed whose id is above after, and at most last.
func (o *Outbox) OwesAny(after, last uint64) bool {
	for id := after + 1; id <= last; id++ {
		if o.spans.Get(id>>spanBits) != nil && o.get(id) != nil {
			return true
		}
	}
	return false
}

// Spans has, in order, the first id of each span in which something is owed: any id from there to the
// end of that span may be. So an id that has once been left out never comes back. Any goroutine may use it.
type Spans []uint64

// OwedSpans returns them as they are now.
func (o *Outbox) OwedSpans() (spans Spans) {
	for row := range o.spans.All() {
		spans = append(spans, row.First)
	}
	slices.Sort(spans)
	return spans
}

// Overlap is true wherever OwesAny was, and also for the ids near those.
func (s Spans) Overlap(after, last uint64) bool {
	i, _ := slices.BinarySearch(s, after>>spanBits<<spanBits)
	return after < last && i < len(s) && s[i] <= last
}

// Before reports whether an effect may be owed whose id is at most last.
func (s Spans) Before(last uint64) bool { return s.Overlap(0, last) }
