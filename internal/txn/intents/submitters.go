package intents

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// Submitters returns the attempts whose intents would submit an id, oldest first. It looks at no intent unless there is one.
func (in *Table) Submitters(workflow string) (submitters []*attempts.Attempt) {
	if in.children[workflow].intents == 0 {
		return nil
	}
	for intent := range in.rows.All() {
		t := in.attempts.BornAt(intent.Attempt)
		if slices.ContainsFunc(t.Seal().GetSubmissions(), func(s *wire.Submit) bool { return s.Request.Workflow == workflow }) {
			submitters = append(submitters, t)
		}
	}
	slices.SortFunc(submitters, attempts.ByBirth)
	return submitters
}
