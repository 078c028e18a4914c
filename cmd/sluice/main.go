// Command sluice is the runtime, its operator's tools and its lab in one binary.
// This package holds flags and wiring only.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"sluice/internal/gotune/heap"
	"sluice/internal/gotune/threads"
)

// init runs on the process's first thread, and before any signal is caught.
func init() {
	isID := func(arg string) bool { return arg == "--id" || strings.HasPrefix(arg, "--id=") }
	if len(os.Args) > 1 && os.Args[1] == "serve" && slices.ContainsFunc(os.Args, isID) {
		threads.CalmMonitor()
	}
}

func main() {
	// A command stops when its context ends. A second signal ends the process at once.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	heap.Prepare()
	root := rootCommand()
	root.PersistentPreRun = func(cmd *cobra.Command, _ []string) { tuneRuntime(cmd) }

	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "sluice:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sluice",
		Short:         "Sluice runs an agent's tool calls as one transaction",
		Version:       fullVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addGroup(root, "Try it:", demoCommand(), devCommand(), testClusterCommand())
	addGroup(root, "Run a cluster:", serveCommand(), mcpCommand(), certsCommand(), tokenCommand(),
		foundCommand(), replicaCommand(), readyCommand(), backupCommand(), restoreCommand(), recoverCommand(), resolvePreparedCommand(), releaseCommand())
	addGroup(root, "See and steer it:", append(adminCommands(), recordsCommand())...)
	addGroup(root, "Measure and check it:", benchCommand(), checkCommand(), simCommand(), cliffsCommand(), ageCommand(), tapeCommand())
	addGroup(root, "The parts of a bench, for separate machines:",
		collectCommand(), monitorCommand(), workerCommand(), stubCommand(), stubFrontendCommand(), stubConfigCommand(),
		databaseCommand(), inZoneCommand())
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
	}
	root.AddCommand(commands...)
}

// tuneRuntime is for a gateway, which waits only for the network, and likewise for a bench's workers and stubs.
// Those keep two threads, since their queueing counts as added wait.
func tuneRuntime(cmd *cobra.Command) {
	switch name := cmd.Name(); {
	case name == "serve" && !cmd.Flags().Changed("id"):
		heap.AllowAmpleGarbage()
		go threads.Fit(cmd.Context(), 1)
	case name == "worker" || name == "stub":
		go threads.Fit(cmd.Context(), 2)
	}
}
