package wire

import "slices"

// Select returns what a pass needs of its intent's steps, in the same array. The pass may be nil.
func (p *Pass) Select(steps []*Step) []*Step {
	if p.GetKind() == Pass_ORDINARY || p.Kind == Pass_PROMISE {
		return steps
	}
	steps = slices.DeleteFunc(steps, func(s *Step) bool { return s.Reservation == Reservation_UNRESERVED })
	for i, s := range steps {
		if p.Kind == Pass_RELEASE {
			steps[i] = &Step{Resource: s.Resource, Op: &Op{Kind: Op_GET}, Reservation: s.Reservation}
		}
	}
	return steps
}

// Writes reports whether an accepted intent with this pass has made its run's writes. The pass may be nil.
func (p *Pass) Writes() bool { return p.GetKind().Writes() }

// Writes is Pass.Writes.
func (k Pass_Kind) Writes() bool { return k == Pass_ORDINARY || k == Pass_APPLY }
