package main

import (
	"context"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"sluice/api"
)

// slowGateway takes a submission, and does not confirm it.
type slowGateway struct {
	api.UnimplementedSluiceServer
	took chan string
}

func (g slowGateway) Submit(_ context.Context, r *api.SubmitRequest) (*api.Submission, error) {
	g.took <- r.Workflow
	return nil, status.Error(codes.DeadlineExceeded, "too slow")
}

func TestASubmissionThatIsNotConfirmedShowsItsRandomID(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, gateway := grpc.NewServer(), slowGateway{took: make(chan string, 1)}
	api.RegisterSluiceServer(server, gateway)
	go server.Serve(listener)
	defer server.Stop()

	var said strings.Builder
	root := rootCommand()
	root.SetErr(&said)
	root.SetArgs([]string{"submissions", "add", "order", "{}", "--timeout", "1m", "--gateway", listener.Addr().String()})
	if err := root.ExecuteContext(t.Context()); err == nil || len(gateway.took) == 0 {
		t.Fatalf("the gateway took %d submissions, and the command ended with %v", len(gateway.took), err)
	}
	if id := <-gateway.took; !strings.Contains(said.String(), `--id "`+id+`"`) {
		t.Errorf("the id is %s, and the command said %q", id, &said)
	}
}
