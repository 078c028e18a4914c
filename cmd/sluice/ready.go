package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/transport/auth"
)

// readyCommand is for a container's health check, since the image has no curl.
func readyCommand() *cobra.Command {
	var ca string
	cmd := &cobra.Command{
		Use:   "ready HOST:PORT",
		Short: "Fail unless a gateway reaches a majority and is not draining. It needs no token",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			secure, err := auth.ClientTLS(ca)
			if err != nil {
				return fmt.Errorf("--ca: %w", err)
			}
			scheme := "http://"
			if secure != nil {
				scheme = "https://"
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), 4*time.Second)
			defer cancel()
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+args[0]+"/ready", nil)
			if err != nil {
				return err
			}
			response, err := (&http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}).RoundTrip(request)
			if err != nil {
				return fmt.Errorf("gateway %s: %w", args[0], err)
			}
			defer response.Body.Close()
			said, _ := io.ReadAll(io.LimitReader(response.Body, 1<<16))
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("gateway %s: %s", args[0], strings.TrimSpace(string(said)))
			}
			_, err = cmd.OutOrStdout().Write(said)
			return err
		},
	}
	authorityFlag(cmd, &ca)
	return cmd
}
