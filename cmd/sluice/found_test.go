package main

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sluice/internal/transport/auth"
)

func TestServeFoundIsOnlyForThrowawayClusters(t *testing.T) {
	certs, err := auth.Issue(filepath.Join(t.TempDir(), "certs"), "localhost")
	if err != nil {
		t.Fatal(err)
	}
	for _, flags := range [][]string{{"--certs", certs, "--peer-listen", "127.0.0.1:0"}, {"--insecure", "--peer-listen", ":0"}} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		serve := serveCommand()
		serve.SilenceUsage, serve.SilenceErrors = true, true
		serve.SetArgs(append([]string{"--cluster", "prod", "--replicas", "1=localhost:1", "--id", "1", "--data", t.TempDir(), "--found"}, flags...))
		if err := serve.ExecuteContext(ctx); err == nil || !strings.Contains(err.Error(), "`sluice found`") {
			t.Errorf("%v: got %v", flags, err)
		}
		cancel()
	}
}
