package pgdriver

// A fold passes over an intent up to four times, and nearly every step finds its row just as it did before. So each step keeps a **memo**
// of the version that it has made from another. A version's slices are never changed, so their address stands for all that it holds.

type memo struct {
	from     *string  // the address of the version that the step has found
	to       *version // or nil if it has changed nothing
	holds    bool
	wasNew   bool // the row was absent at the start
	flawless bool // the server has said so of `to`, or need not
}

func (v version) address() *string {
	if len(v.value) == 0 {
		return nil
	}
	return &v.value[0]
}

// remember follows a step that has succeeded.
func (m *memo) remember(r *foldedRow, from version, flawless bool) {
	wasApplied := r.state != 0 || !r.shared && from.added == nil
	*m = memo{from: from.address(), wasNew: r.start == nil, flawless: flawless}
	m.holds = wasApplied && len(r.columns) > 0 && r.now.value != nil && !r.now.guessed && !from.guessed
	if m.holds && r.now.address() != m.from {
		m.to = new(r.now)
	}
}

// fits is false for a row that a promise may hold, which has more state than its version.
func (m *memo) fits(r *foldedRow) bool {
	return m.holds && r.state != 0 && m.from == r.now.address() && m.wasNew == (r.start == nil) && r.in.promising == nil && r.in.part.waiter == nil
}

// repeat is apply for a step whose memo fits.
func (f *fold) repeat(m *memo, r *foldedRow) error {
	if m.to == nil {
		return nil
	}
	next, doubts := *m.to, len(f.doubts)
	next.inserted = r.now.inserted
	err := f.become(r, next, m.flawless)
	m.flawless = err == nil && len(f.doubts) == doubts
	if err == nil && m.from == nil {
		return f.noteInsert(r)
	}
	return err
}

// applyStep takes one of an intent's steps.
func (f *fold) applyStep(in *foldedIntent, i int, apply stepFunc) error {
	r, m := in.rows[i], &in.memos[i]
	if m.fits(r) {
		return f.repeat(m, r)
	}
	from, doubts := r.now, len(f.doubts)
	err := apply(&in.Steps[i], in.uses[i], r)
	if err == nil {
		m.remember(r, from, len(f.doubts) == doubts)
	}
	return err
}
