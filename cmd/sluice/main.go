// Command sluice is the runtime, its operator's tools and its lab in one binary.
// This package holds flags and wiring only.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"sluice/internal/heap"
	"sluice/internal/threads"
)

// commands builds the subcommands.
var commands = []func() *cobra.Command{
	ageCommand,
	backupCommand,
	benchCommand,
	certsCommand,
	checkCommand,
	demoCommand,
	devCommand,
	mcpCommand,
	replicaCommand,
	restoreCommand,
	settleCommand,
	serveCommand,
	simCommand,
	stubCommand,
	stubConfigCommand,
	stubDoorCommand,
	tokenCommand,
	workerCommand,
}

func main() {
	// A command stops when its context ends. A second signal ends the process at once.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	var ballast [][]byte
	defer runtime.KeepAlive(&ballast)
	root := rootCommand()
	root.PersistentPreRun = func(command *cobra.Command, _ []string) {
		ballast = prepareHeap(command)
		fitThreads(command)
	}

	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "sluice:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sluice",
		Short:         "Sluice runs an agent's tool calls as one transaction",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	for _, command := range commands {
		root.AddCommand(command())
	}
	root.AddCommand(adminCommands()...)
	return root
}

func prepareHeap(command *cobra.Command) (ballast [][]byte) {
	if command.Name() == "serve" && command.Flags().Changed("id") {
		return heap.PrepareReplica()
	}
	return heap.Prepare()
}

// fitThreads is for the servers that wait only for the network.
func fitThreads(command *cobra.Command) {
	if command.Name() == "stub" || command.Name() == "stub-door" || command.Name() == "serve" && !command.Flags().Changed("id") {
		go threads.Fit(command.Context(), 1)
	}
}
