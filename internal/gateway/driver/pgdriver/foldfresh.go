package pgdriver

import "slices"

// A table of entries or events only gets new rows, and to look for each before its insert costs nearly as much as the insert.
// So once its puts have long found no row, a fold takes such a row for absent **unread**. No verdict but the acceptance of that one put may rest
// on this, and the insert's own key then proves it. If that is violated, the fold is made again, and reads every row.

// trustedAfter is how many puts in a row must have found no row.
const trustedAfter = 200

// notePut takes what a probe has found of a row that its run has put without reading it.
func (f *folding) notePut(present bool) {
	f.upserted.Store(present)
	if f.freshPuts.Add(1); present {
		f.freshPuts.Store(0)
	}
}

// distrustPuts follows the violation of a key, and reports whether an unread row may have caused it.
// Only this try's rows count. One that has read them all may have found so many absent that the next would trust again.
func (f *fold) distrustPuts() (trusted bool) {
	for _, p := range f.parts {
		for _, t := range p.tables {
			t.freshPuts.Store(0)
			trusted = trusted || slices.ContainsFunc(t.rows, func(r *foldedRow) bool { return r.unread })
		}
	}
	return trusted
}
