package main

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"

	"sluice/api"
)

// caller makes calls at once over gRPC, with no lease. Its arguments are pairs of a gateway and a request.
func caller(args []string) {
	var calls sync.WaitGroup
	for ; len(args) > 0; args = args[2:] {
		gateway := api.NewSluiceClient(must(grpc.NewClient(args[0], grpc.WithTransportCredentials(insecure.NewCredentials()))))
		request := new(api.CallRequest)
		must(0, protojson.Unmarshal([]byte(args[1]), request))
		calls.Go(func() { must(gateway.Call(context.Background(), request)) })
	}
	calls.Wait()
}
