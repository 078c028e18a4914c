package node_test

import (
	"context"
	"io"
	"testing"

	"google.golang.org/grpc"

	"sluice/api"
	"sluice/internal/tools/admin"
)

// chargeUnderAGrant submits "w", and has a worker charge in it by unary calls.
func (c *cluster) chargeUnderAGrant() (w attempt, grant uint64) {
	l := c.line()
	lease := l.ask(heartbeat(0)).GetLease().GetId()
	take := func(slots uint32) []*api.Assignment {
		return l.ask(&api.Request{Body: &api.Request_Take{Take: &api.Take{Lease: lease, Names: []string{"job"}, Offers: []*api.Offer{{}}, Slots: slots}}}).GetAssignments().GetAssignments()
	}
	take(0)
	c.curl("Submit", "{'workflow':'w','name':'job'}").has("state", "WAITING")
	w, grant = c.named("w"), take(1)[0].Grant
	begin := &api.BeginRequest{Workflow: "w", Attempt: 1, Name: "job", Lease: lease, Grant: grant} // which HTTP could not send
	_, err := api.NewSluiceClient(c.connect(c.gateways[0])).Begin(c.t.Context(), begin)
	must(c.t, err)
	w.call("charge", "{'key':'ann','n':1}").has("answer.kind", "OK")
	return w, grant
}

func TestAnAbortWithoutAGrantFailsASubmissionOnItsOwnGatewayToo(t *testing.T) {
	t.Parallel()
	c := start(t)
	w, _ := c.chargeUnderAGrant()
	w.send("Abort", "").has("state", "ABORTED")
	c.curl("GetSubmission", "{'workflow':'w'}").has("state", "FAILED")
}

// beforeAbort is a connection that does something just before each Abort.
type beforeAbort struct {
	*grpc.ClientConn
	do func()
}

func (b beforeAbort) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if method == api.Sluice_Abort_FullMethodName {
		b.do()
	}
	return b.ClientConn.Invoke(ctx, method, request, response, options...)
}

func TestTheAbortCommandFailsASubmissionWhoseAttemptHasJustEnded(t *testing.T) {
	t.Parallel()
	c := start(t)
	_, grant := c.chargeUnderAGrant()
	conn := beforeAbort{ClientConn: c.connect(c.gateways[0])}
	conn.do = func() {
		_, err := api.NewSluiceClient(conn.ClientConn).Abort(t.Context(), &api.AbortRequest{Workflow: "w", Attempt: 1, Grant: grant})
		must(t, err)
	}
	must(t, admin.New(conn, io.Discard, false).Abort(t.Context(), "w", "stop"))
	c.curl("GetSubmission", "{'workflow':'w'}").has("state", "FAILED")

	c.begin("direct").call("charge", "{'key':'bob','n':1}")
	must(t, admin.New(conn.ClientConn, io.Discard, false).Abort(t.Context(), "direct", "it has no submission to fail"))
}
