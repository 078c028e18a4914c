package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"sluice/internal/catalog"
	"sluice/internal/catalog/importer"
	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/gateway/driver/mcpdriver"
	"sluice/internal/tools/admin"
	"sluice/internal/transport/textfile"
)

func toolsCommand() *cobra.Command {
	cmd := adminCommand("tools", "List the tools that workflows may call; or import or check a configuration", 0,
		func(ctx context.Context, o *admin.Operator, _ []string) error { return o.Tools(ctx) })
	cmd.AddCommand(importCommand(), checkToolsCommand(), toolsSQLCommand())
	return cmd
}

func importCommand() *cobra.Command {
	var service importer.Service
	var openAPI string
	cmd := &cobra.Command{
		Use:   "import NAME [-- COMMAND...]",
		Short: "Print a draft configuration for an MCP server or an OpenAPI file, with every write irreversible",
		Example: "  sluice tools import shop --openapi shop.yaml\n" +
			"  sluice tools import memory --env MEMORY_FILE_PATH=/data/memory.jsonl -- mcp-server-memory\n" +
			"  sluice tools import crm --url https://crm.example.com/mcp --header 'Authorization=Bearer ${CRM_TOKEN}'",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			service.Name, service.Command = args[0], args[1:]
			text, err := draftFor(cmd.Context(), service, openAPI)
			fmt.Fprint(cmd.OutOrStdout(), text)
			return err
		},
	}
	cmd.Flags().StringVar(&openAPI, "openapi", "", "an OpenAPI 3 `file`, in JSON or YAML")
	cmd.Flags().StringVar(&service.URL, "url", "", "the MCP server's URL; with --openapi, overrides the file's")
	cmd.Flags().StringToStringVar(&service.Headers, "header", nil, "`NAME=value` for every request; write a secret as ${VARIABLE}")
	cmd.Flags().StringToStringVar(&service.Env, "env", nil, "`NAME=value` for the command; write a secret as ${VARIABLE}")
	return cmd
}

func draftFor(ctx context.Context, service importer.Service, openAPI string) (string, error) {
	if (len(service.Command) > 0) == (service.URL != "" || openAPI != "") {
		return "", errors.New("give one of --openapi FILE, --url URL and -- COMMAND")
	}
	if openAPI != "" {
		document, err := textfile.Read(openAPI)
		if err != nil {
			return "", err
		}
		text, err := importer.FromOpenAPI(service, document)
		if err != nil {
			return "", fmt.Errorf("%s: %w", openAPI, err)
		}
		return text, nil
	}
	service.Driver = catalog.DriverMCP
	c, err := catalog.Parse("flags", []byte(service.String()))
	if err != nil {
		return "", err
	}
	server := mcpdriver.New(c.Services[service.Name])
	defer server.Close()
	tools, err := server.Tools(ctx)
	if err != nil {
		return "", fmt.Errorf("%s: %w", service.Name, err)
	}
	return importer.FromMCP(service, tools), nil
}

func checkToolsCommand() *cobra.Command {
	var offline bool
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Find the mistakes in a configuration, also by asking its services. It calls no tool",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := catalog.Load(args[0])
			if err != nil {
				return err
			}
			for _, warning := range c.Warnings() {
				fmt.Fprintf(cmd.OutOrStdout(), "%s: warning: %s\n", args[0], warning)
			}
			for _, line := range append(c.HalfDone(), c.Exclusions()...) {
				fmt.Fprintf(cmd.OutOrStdout(), "%s: %s\n", args[0], line)
			}
			var mistakes []error
			if strings.TrimSpace(c.Text) == "" {
				mistakes = append(mistakes, fmt.Errorf("%s is empty", args[0]))
			}
			if err := c.CheckStated(args[0]); err != nil {
				mistakes = append(mistakes, err)
			}
			if !offline {
				for _, warning := range drivers.Hindrances(cmd.Context(), c) {
					fmt.Fprintf(cmd.OutOrStdout(), "%s: warning: %s\n", args[0], warning)
				}
				if found := drivers.UnpreparedPromises(cmd.Context(), c); len(found) > 0 {
					const effect = "until the following is mended, a workflow that makes a deciding call is parked, unless all that it does there is late"
					fmt.Fprintln(cmd.OutOrStdout(), describeMistakes(args[0]+": warning", c, append([]string{effect}, found...)))
				}
				if found := drivers.Check(cmd.Context(), c); len(found) > 0 {
					mistakes = append(mistakes, errors.New(describeMistakes(args[0], c, found)))
				}
			}
			if !offline && len(mistakes) == 0 {
				for _, line := range drivers.Durability(cmd.Context(), c) {
					fmt.Fprintf(cmd.OutOrStdout(), "%s: %s\n", args[0], line)
				}
			}
			if len(mistakes) == 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "%s: no mistakes in %d tools\n", args[0], len(c.Tools))
			}
			return errors.Join(mistakes...)
		},
	}
	// It needs no service, and is off because it then misses what only a service can show. Turn it on where none can be reached. No
	// gain was measured, and it has no journal entry.
	cmd.Flags().BoolVar(&offline, "offline", false, "only read the file")
	return cmd
}
