package wire

// Digested is a command or a row that stands for an id's input.
//
// Its exact digest is of the input's value, as package jsonvalue defines that. Whatever was made before level 5 has only the
// other digest, which tells 1 from 1.0, and drops all but the last member of one name. Its input is gone, so it cannot be migrated.
type Digested interface {
	GetDigest() uint64
	GetExactDigest() uint64
}

// InputsDiffer compares the best digests that both have. An abort, which knows only the id, has none.
func InputsDiffer(a, b Digested) bool {
	if x, y := a.GetExactDigest(), b.GetExactDigest(); x != 0 && y != 0 {
		return x != y
	}
	x, y := a.GetDigest(), b.GetDigest()
	return x != y && x != 0 && y != 0
}

// ID names the workflow and the input of a submission.
func (s *Submit) ID() *Attempt {
	return &Attempt{Workflow: s.Request.Workflow, Digest: s.Digest, ExactDigest: s.ExactDigest}
}
