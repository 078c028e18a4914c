package bench

import (
	"errors"
	"fmt"

	"sluice/internal/lab/workload"
)

// checkBuilt refuses a workload that needs a part of the format which the lab cannot run yet.
func checkBuilt(w *workload.Workload) error {
	if w.LedgerStore == workload.Postgres || w.Schema != workload.Plain {
		return errors.New(`the lab cannot run ledger = "postgres" or a schema yet`)
	}

	for name, service := range w.Services {
		if service.Rate > 0 {
			return fmt.Errorf("the lab cannot limit the rate of %s yet", name)
		}
	}

	for _, f := range w.Faults {
		if f.Do == workload.Failover {
			return fmt.Errorf("the lab cannot fail %s over yet", f.Target)
		}
	}
	return nil
}
