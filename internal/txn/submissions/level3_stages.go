package submissions

import "sluice/api"

// afterOf is NOTHING at level 3. A gateway of 0.2.0 passes the field on, and a replica of 0.2.0 ignores it.
func (s *Table) afterOf(r *api.SubmitRequest) api.After {
	if s.log.Level() < 4 {
		return api.After_NOTHING
	}
	return r.After
}
