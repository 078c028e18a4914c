package main

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/workstream"
)

// Protobuf's own decoders, Python's among them, refuse a string that is not UTF-8.
func TestHostileOneWorkersDescriptionDoesNotBreakEveryWelcome(t *testing.T) {
	if knownbug.Open(t, "invalid-utf8") {
		return
	}
	r := newHostileRig(t)
	r.found()
	var app client.App
	client.Read(&app, client.Tool{Name: "job", Description: "Prices in €"[:12]}, func(context.Context, struct{}) (int, error) { return 1, nil })
	worker, err := app.Start(t.Context(), client.Config{Gateways: r.gateways[:1], TLS: r.clientTLS(), Token: r.offerer})
	if err != nil {
		t.Log("the declaration is refused, which is right:", err)
		return
	}
	worker.Close()
	conn, err := workstream.Dialer{TLS: r.clientTLS(), Token: r.all}.Dial(t.Context(), r.gateways[0])
	r.must(err)
	defer conn.Close()
	var welcome api.Welcome
	r.must(conn.Read(&welcome))
	encoded, _ := welcome.MarshalVT()
	if err := proto.Unmarshal(encoded, &api.Welcome{}); err != nil {
		t.Errorf("another token's Welcome cannot be decoded: %v", err)
	}
}
