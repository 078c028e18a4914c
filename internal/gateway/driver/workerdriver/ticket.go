package workerdriver

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"time"

	"sluice/api"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// TicketOf names one send of an effect.
func TicketOf(call *driver.Call, deadline time.Time) *wire.Ticket {
	e, home := call.Job.Effects[0], call.Job.Home
	ticket := &wire.Ticket{Report: &wire.Report{Effect: e.Id, Generation: e.Generation, Leadership: &e.Leadership, Home: home}}
	if payload := new(wire.Payload); call.Tool != nil && call.Tool.Held() && payload.UnmarshalVT(e.Payload) == nil {
		ticket.QuotedPaths = payload.ReferencedPaths
	}
	if !call.Deadline.IsZero() {
		deadline = call.Deadline
	}
	if call.Sends > 0 {
		ticket.Send = &wire.Send{Effect: e.Id, Number: call.Sends, DeadlineWallNs: deadline.UnixNano(), NoEffect: true, Home: home}
	}
	return ticket
}

// ticket returns a call's ticket with a signature. Without that, any worker could say that any effect was delivered.
func (w *Workers) ticket(call *driver.Call, deadline time.Time) []byte {
	body, _ := TicketOf(call, deadline).MarshalVT() // which cannot fail
	return append(body, w.sign(body)...)
}

func (w *Workers) sign(body []byte) []byte {
	mac := hmac.New(sha256.New, w.cluster.Secret)
	mac.Write([]byte("ticket"))
	mac.Write(body)
	return mac.Sum(nil)
}

func (w *Workers) redeem(signed []byte) *wire.Ticket {
	ticket, body := new(wire.Ticket), signed[:max(0, len(signed)-sha256.Size)]
	if !hmac.Equal(signed[len(body):], w.sign(body)) || ticket.UnmarshalVT(body) != nil {
		return nil
	}
	return ticket
}

// Settle logs what a worker's answer proves, whichever gateway asked for it and however long ago (F3).
func (w *Workers) Settle(ctx context.Context, r *api.Return) (err error) {
	if len(r.Ticket) == 0 {
		return nil
	}
	ticket := w.redeem(r.Ticket)
	if ticket == nil {
		return api.Errorf(api.Error_INVALID, "the ticket of a result was not issued by this cluster")
	}
	if ticket.Report.Home > w.cluster.Homes() {
		return api.Errorf(api.Error_UNAVAILABLE, "this gateway has not heard of home %d yet", ticket.Report.Home)
	}
	if command := Proof(ticket, r); command != nil {
		_, err = w.cluster.Log.Do(ctx, command)
	}
	return err
}

// Proof returns the command that says what an answer proves, or nil if it proves nothing. A success ends the effect,
// even one that is parked. A send that had no effect is not doubted by the next relay.
func Proof(ticket *wire.Ticket, r *api.Return) *wire.Command {
	switch {
	case r.Kind == api.Return_DONE:
		value, lost := valueOf(r)
		ticket.Report.Result = &wire.Result{Value: value, Reason: lost, Excerpt: value != nil && lost != "" && len(ticket.QuotedPaths) > 0}
		return &wire.Command{Body: &wire.Command_Report{Report: ticket.Report}}
	case (r.Kind == api.Return_REFUSED || r.Kind == api.Return_RETRY) && ticket.Send != nil:
		return &wire.Command{Body: &wire.Command_Send{Send: ticket.Send}}
	}
	return nil
}
