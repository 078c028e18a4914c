package wire

import "sluice/api"

// The names of the bounds that have waiting lists: see txn/waitinglists.
const (
	OpenBound     = "open"
	ApprovalBound = "approvals"
)

// BacklogBound names the bound on a service's undelivered effects.
func BacklogBound(service string) string { return "backlog " + service }

// ShutOut refuses new work for a service that has a Shutout.
func ShutOut(service string) *api.Error {
	return api.Errorf(api.Error_OVERLOADED, "service %s keeps turning effects away with 401 or 429, so it gets no more until it takes one. "+
		"Mend its credentials or its quota: sluice status shows its last error", service)
}
