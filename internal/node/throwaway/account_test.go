package throwaway_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"sluice/api"
	"sluice/internal/node/throwaway"
	"sluice/internal/transport/account/accounttest"
)

func TestOnlyItsOwnAccountConfiguresAGatewayWithNoTokens(t *testing.T) {
	stranger := net.Dialer{Control: accounttest.GiveAway(t)}
	cluster, err := throwaway.Start(t.Context(), "empty", nil, throwaway.Real{})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	for _, call := range []struct {
		by        *net.Dialer
		method    string
		isRefused bool
	}{{&stranger, "Configure", true}, {&stranger, "AddHome", true}, {&stranger, "GetStatus", false}, {new(net.Dialer), "Configure", false}} {
		client := http.Client{Transport: &http.Transport{DialContext: call.by.DialContext, DisableKeepAlives: true}}
		response, err := client.Post("http://"+cluster.Gateway+"/v1/"+call.method, "application/json", strings.NewReader("{}"))
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if (response.StatusCode == http.StatusForbidden) != call.isRefused || call.isRefused && !strings.Contains(string(body), "another account") {
			t.Errorf("%s over HTTP gets %s: %s", call.method, response.Status, body)
		}
	}
	for dialer, isRefused := range map[*net.Dialer]bool{&stranger: true, {}: false} {
		conn, err := grpc.NewClient("passthrough:///"+cluster.Gateway, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				return dialer.DialContext(ctx, "tcp", address)
			}))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := api.NewAdminClient(conn).Configure(t.Context(), &api.ConfigureRequest{}); (status.Code(err) == codes.PermissionDenied) != isRefused {
			t.Errorf("Configure over gRPC gets %v", err)
		}
	}
}
