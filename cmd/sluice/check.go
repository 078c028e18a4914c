package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/lab/check"
	"sluice/internal/lab/figures"
	"sluice/internal/lab/history"
)

func checkCommand() *cobra.Command {
	var (
		reportPath string
		search     bool
		timeout    time.Duration
	)
	cmd := &cobra.Command{
		Use:   "check DIR",
		Short: "Check a recorded run against every promise, and print its figures",
		Long: "Check reads what the workers were told and what the stubs logged in a directory\n" +
			"that \"sluice bench --out DIR\" wrote. It exits 1 if any promise was broken.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := figures.Read(args[0])
			if err != nil {
				return err
			}
			fmt.Fprint(cmd.OutOrStdout(), report)
			if reportPath != "" {
				err = report.WriteJSON(reportPath)
			}
			if search {
				err = errors.Join(err, secondOpinion(cmd, args[0], timeout))
			}
			return errors.Join(report.Err(), err)
		},
	}
	cmd.Flags().StringVar(&reportPath, "report", "", "also write the figures to this `file` as JSON")
	// The search is a second opinion that does not use the epochs. It is off because it does not scale: it confirmed 9,109 workflows in
	// 0.4 s, and ran out of 30 s on 22,381. Turn it on for a small run, if you doubt the checker. See journal/checker.md.
	cmd.Flags().BoolVar(&search, "porcupine", false, "also search for a serial order without the epochs (small runs only)")
	cmd.Flags().DurationVar(&timeout, "porcupine-timeout", time.Minute, "how long to search")
	return cmd
}

func secondOpinion(cmd *cobra.Command, dir string, timeout time.Duration) error {
	file, err := history.ReadWorkload(dir)
	if err != nil {
		return err
	}
	h, err := history.Load(dir)
	if err != nil {
		return err
	}
	defer h.Close()
	opinion, err := check.Porcupine(h, file, timeout)
	if err != nil {
		return err
	}
	if opinion != check.Serializable {
		return fmt.Errorf("porcupine: %s", opinion)
	}
	fmt.Fprintln(cmd.OutOrStdout(), "porcupine:", opinion)
	return nil
}
