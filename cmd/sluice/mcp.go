package main

import (
	"fmt"
	"log/slog"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/spf13/cobra"

	"sluice/internal/tools/mcpserver"
)

type mcpFlags struct {
	config         mcpserver.Config
	reach          *reachFlags
	listen         string
	http, insecure bool
}

func mcpCommand() *cobra.Command {
	var f mcpFlags
	cmd := &cobra.Command{
		Use:   "mcp",
		Short: "Give any MCP client transactions, over stdio or streamable HTTP",
		Long: "Serve the catalog's tools, plus begin, preview, snapshot, commit and abort, to MCP clients.\n" +
			"Over stdio the bearer token is SLUICE_TOKEN, or in --token-file. Over HTTP it is each request's own.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.serve(cmd) },
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&f.config.Client.Gateways, "gateway", gatewaysFromEnvironment(), "the gateways' `addresses`, also read from SLUICE_GATEWAY")
	flags.DurationVar(&f.config.Timeout, "timeout", mcpserver.DefaultTimeout, "how long a workflow may stay open")
	// --http serves clients that cannot start a process. It is off because stdio opens no port. Turn it on for such a client. The gain
	// was not measured. See journal/mcp.md.
	flags.BoolVar(&f.http, "http", false, "serve streamable HTTP instead of stdio")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7430", "where to serve HTTP; implies --http")
	// --insecure lets other machines connect. It is off because their tokens and calls then travel as plain text. Turn it on only
	// behind a proxy that adds TLS. No gain was measured, and it has no journal entry.
	flags.BoolVar(&f.insecure, "insecure", false, "listen beyond loopback, though it is plain text")
	flags.StringSliceVar(&f.config.Hosts, "allow-host", nil, "`names` by which HTTP clients reach it, such as a proxy's, besides this machine's own")
	f.reach = addReachFlags(cmd)
	return cmd
}

func (f *mcpFlags) serve(cmd *cobra.Command) (err error) {
	if f.config.Timeout <= 0 {
		return fmt.Errorf("--timeout must be above 0")
	}
	var token string
	if f.config.Client.TLS, token, err = f.reach.load(); err != nil {
		return err
	}
	f.config.Client.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	if !f.http && !cmd.Flags().Changed("listen") {
		f.config.Client.Token = token
		return mcpserver.Serve(cmd.Context(), f.config, &mcp.StdioTransport{})
	}
	listener, err := listen("--listen", f.listen, f.insecure, "it is plain text, so put a TLS proxy in front of loopback")
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "MCP on http://%s%s\n", listener.Addr(), mcpserver.Path)
	return mcpserver.ServeHTTP(cmd.Context(), f.config, listener)
}
