package pgdriver

import "sluice/internal/gateway/driver"

// oldestGuardFor takes the guard of 0.5.0 at level 6. Otherwise:
//
//	a gateway is restarted before anybody has run the new SQL     it refuses every promise that its neighbours would make
func oldestGuardFor(pass driver.Pass) string {
	if pass.AtLevel6 {
		return "SELECT 3"
	}
	return guardVersion
}

// needsHeldTrigger is false at level 6 for the same reason.
func needsHeldTrigger(pass driver.Pass) bool { return !pass.AtLevel6 }
