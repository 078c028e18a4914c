// Lanerace measures a lane by itself. It gives the real relay and driver a workload's intents, on that workload's
// databases and beside its outsiders. It has no replica, gateway or worker.
//
//	go run ./internal/lab/lanerace -rates 3000,6000,0 workloads/real-day.toml
//
// A rate of 0 keeps the lane full, and so finds its ceiling. To time two builds in turn on the same
// servers, start those with -serve, and give each build the -databases that it prints.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime/pprof"
	"strconv"
	"strings"
	"syscall"
	"time"

	"sluice/internal/gotune/heap"
	"sluice/internal/lab/workload"
)

var (
	rates    = flag.String("rates", "3000,0", "intents a second, for one race after another")
	length   = flag.Duration("for", 5*time.Second, "how long each race is measured")
	repair   = flag.Duration("repair", 10*time.Millisecond, "the time from a load that shows an overwrite to the row's next intent")
	window   = flag.Int("window", 4096, "the most intents in the lane")
	standbys = flag.Bool("standbys", false, "give each database a synchronous standby")
	rtt      = flag.Duration("rtt", 0, "the round trip to each server, if not the workload's")
	jitter   = flag.Bool("jitter", false, "make that as uneven as between crowded hosts: 2 ms become 2 to 4, and 25 at p99")
	serve    = flag.Bool("serve", false, "only run the databases, until Ctrl-C")
	running  = flag.String("databases", "", "use those of a run with -serve")
	profile  = flag.String("profile", "", "write a profile of the races to this file")
)

func main() {
	flag.Parse()
	heap.Prepare()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "lanerace:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	w, err := workload.Load(flag.Arg(0))
	if err != nil {
		return err
	}
	if !w.InPostgres(workload.Inventory) || w.CarrierDecides() {
		return errors.New("the workload must have its inventory in PostgreSQL, and no promises")
	}
	all := parseDatabases(*running)
	if len(all) == 0 {
		var stop func()
		all, stop, err = startDatabases(ctx, w, *standbys)
		defer stop()
		if err != nil {
			return err
		}
	}
	if *serve {
		fmt.Println("-databases", all)
		<-ctx.Done()
		return nil
	}
	if *profile != "" {
		file, err := os.Create(*profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	for text := range strings.SplitSeq(*rates, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return err
		}
		if err := race(ctx, w, all, rate); err != nil {
			return err
		}
	}
	return nil
}
