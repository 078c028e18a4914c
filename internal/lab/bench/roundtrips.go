package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"sluice/internal/lab/figures"
)

// CountRoundTrips runs a workload once with each round trip, on the same seed, and prints
// the slope of each shape's median added wait. The report is the last run's, with those slopes.
func CountRoundTrips(ctx context.Context, options Options, rtts []time.Duration) error {
	if slices.Min(rtts) == slices.Max(rtts) {
		return errors.New("--rtt needs two different values to count round trips")
	}
	var reports []*figures.Report
	for _, rtt := range rtts {
		one := options
		one.RTT, one.Report = &rtt, ""
		if options.Out != "" {
			one.Out = filepath.Join(options.Out, fmt.Sprint("rtt-", rtt))
		}
		report, err := measure(ctx, one)
		if err != nil {
			return err
		}
		reports = append(reports, report)
		fmt.Fprintln(options.Results)
	}
	fmt.Fprint(options.Results, figures.RoundTrips(reports))
	if options.Report == "" {
		return nil
	}
	return reports[len(reports)-1].WriteJSON(options.Report)
}
