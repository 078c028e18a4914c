package bench

import (
	"fmt"

	"sluice/internal/lab/workload"
)

// checkBuilt refuses a workload that needs a part of the format which the lab cannot run yet.
func checkBuilt(w *workload.Workload) error {
	for name, service := range w.Services {
		if service.Rate > 0 {
			return fmt.Errorf("the lab cannot limit the rate of %s yet", name)
		}
	}
	return nil
}
