package node_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/knownbug"
)

// invalidTextDecodable fails unless an ordinary protobuf library, such as the Python SDK's, can read a message that a gateway has sent.
func invalidTextDecodable(t *testing.T, what string, m interface {
	proto.Message
	MarshalVT() ([]byte, error)
}) {
	t.Helper()
	encoded, err := m.MarshalVT()
	must(t, err)
	if err := proto.Unmarshal(encoded, m.ProtoReflect().New().Interface()); err != nil {
		t.Errorf("%s cannot be decoded: %v", what, err)
	}
}

// One Go worker's description is in Latin-1, or was cut in the middle of a letter.
func TestInvalidTextInADescriptionShutsOutNoOtherWorker(t *testing.T) {
	if knownbug.Open(t, "invalid-utf8") {
		return
	}
	t.Parallel()
	c := start(t)
	_, worker, err := c.hosting(client.Tool{Name: "post", Description: "Sends a parcel to Z\xfcrich"}, func() {}, c.gateways[0])
	if err != nil {
		return // a refusal will do
	}
	worker.Close()
	l := c.line()
	must(t, l.refusal)
	invalidTextDecodable(t, "the Welcome that every worker gets", l.welcome)
}

// As with `sluice abort w --reason ...` in a terminal that is not UTF-8.
func TestInvalidTextInAnAbortsReasonEndsNoStream(t *testing.T) {
	if knownbug.Open(t, "invalid-utf8") {
		return
	}
	t.Parallel()
	c := start(t)
	c.begin("w").call("sit", "{'key':'1'}")
	_, err := api.NewSluiceClient(c.connect(c.gateways[0])).Abort(t.Context(), &api.AbortRequest{Workflow: "w", Attempt: 1, Reason: "zu sp\xe4t"})
	if err != nil {
		return // a refusal will do
	}
	resume := &api.Request{Id: 1, Body: &api.Request_Begin{Begin: &api.BeginRequest{Workflow: "w", Attempt: 1, Incarnation: 1}}}
	invalidTextDecodable(t, "the outcome that its worker is told", c.line().ask(resume))
}
