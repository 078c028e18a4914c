package txn

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/dispatch"
	"sluice/internal/txn/record"
)

// The last entries of a lone survivor's log may never have reached a majority. A commit among them is unconfirmed:
//
//	a leader logs a commit, and is cut off     the majority aborts that attempt, refunds its charge, and is lost
//	the old leader is recovered                its log has the commit, and no refund
//
// The same disk would be left had the majority confirmed the commit. So a recovery keeps it, and has a person look at it.

// noticeService stands in for a service where what is parked is about a whole commit. No configuration can have that name.
const noticeService = "(recovery)"

const unconfirmedReason = "the cluster was recovered, and the lost replicas may never have had the commit of this workflow. " +
	"They may have aborted it, told its caller so, and undone its calls. Ask its caller and its services, " +
	"and if so put its records right. Then resolve this in any way, as nothing will be sent or taken back"

// UnconfirmedCommit is what such a commit has done.
type UnconfirmedCommit struct {
	Workflow    string
	Records     []string
	Calls       []string // the tools of its reversible calls
	Effects     []string // the tools of its held calls
	Submissions []string
}

// describe returns the JSON that is listed as its notice's arguments.
func (c UnconfirmedCommit) describe() []byte {
	return []byte(`{"wrote":` + jsonList(c.Records) + `,"kept_calls":` + jsonList(c.Calls) +
		`,"owes":` + jsonList(c.Effects) + `,"submitted":` + jsonList(c.Submissions) + `}`)
}

func jsonList(names []string) string {
	var quoted []string
	for _, name := range names {
		quoted = append(quoted, string(gjson.AppendJSONString(nil, name)))
	}
	return "[" + strings.Join(quoted, ",") + "]"
}

// EndConfirmed says that the entries to come may never have reached a majority, and returns the position for Recover.
func (m *Machine) EndConfirmed() (certain uint64) {
	m.unconfirmed = []UnconfirmedCommit{}
	return m.log.Position
}

// Unconfirmed returns the commits since EndConfirmed.
func (m *Machine) Unconfirmed() []UnconfirmedCommit { return m.unconfirmed }

// noteIfUnconfirmed leaves out a commit that has changed nothing. It also leaves out a decider's, whose verdict is true in every history.
func (m *Machine) noteIfUnconfirmed(t *attempts.Attempt, seal *wire.Seal) {
	if m.unconfirmed == nil || seal.Decider != nil {
		return
	}
	c := UnconfirmedCommit{Workflow: strings.Clone(t.Id.Workflow)}
	for _, a := range seal.Records {
		if slices.ContainsFunc(a.Ops, record.Writes) {
			c.Records = append(c.Records, strings.Clone(a.Base.Resource))
		}
	}
	for _, id := range seal.PendingCalls {
		if call := t.PendingCall(id); call != nil {
			c.Calls = append(c.Calls, toolOf(call.Payload))
		}
	}
	for _, held := range seal.Held {
		c.Effects = append(c.Effects, toolOf(held.Payload))
	}
	for _, submit := range seal.Submissions {
		c.Submissions = append(c.Submissions, strings.Clone(submit.Request.Workflow))
	}
	if len(c.Records)+len(c.Calls)+len(c.Effects)+len(c.Submissions) > 0 {
		m.unconfirmed = append(m.unconfirmed, c)
	}
}

// parkUnconfirmed lists each such commit, and parks what it has submitted. Outbox.Doubt has withheld what it owes.
func (m *Machine) parkUnconfirmed() {
	for _, c := range m.unconfirmed {
		e := m.newEffect(dispatch.BuiltIn, c.Workflow, noticeService)
		e.Payload, _ = (&wire.Payload{Arguments: c.describe()}).MarshalVT()
		e.Links.Noop = true
		m.outbox.Park(e, &wire.Result{Kind: wire.Result_IN_DOUBT, Reason: unconfirmedReason})
		for _, child := range c.Submissions {
			if row := m.submissions.Get(child); row != nil {
				m.submissions.ParkUnconfirmed(row, c.Workflow)
			}
		}
	}
}
