package txn

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/dispatch"
	"sluice/internal/txn/record"
	"sluice/internal/txn/submissions"
)

// This file tells package unconfirmed of the commits that a recovery cannot vouch for, and takes an operator's word on each.

// noticeService stands in for a service where what is parked is about a whole commit. No configuration can have that name.
const noticeService = "(recovery)"

const unconfirmedReason = "the cluster was recovered, and the lost replicas may never have had the commit of this workflow. " +
	"They may have aborted it, told its caller so, and undone its calls. Ask its caller and its services. Its outcome and its embedded records " +
	"are withheld until you resolve this: as done if it stands, or as give-up, which fails it and puts those records back"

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

// recovery collects the commits since EndConfirmed. Nothing is withheld before the log's end, since a log must replay as it ran.
type recovery struct {
	commits []UnconfirmedCommit
	rows    []*wire.UnconfirmedRow
	written map[string]bool // the records of those commits
}

// EndConfirmed says that the entries to come may never have reached a majority, and returns the position for Recover.
func (m *Machine) EndConfirmed() (certain uint64) {
	m.recovery = &recovery{written: map[string]bool{}}
	return m.log.Position
}

// Unconfirmed returns the commits since EndConfirmed.
func (m *Machine) Unconfirmed() []UnconfirmedCommit { return m.recovery.commits }

// noteIfUnconfirmed precedes a commit. It leaves out one that has neither changed anything nor read an unconfirmed write.
// It also leaves out a decider's, whose verdict is true in every history.
func (m *Machine) noteIfUnconfirmed(t *attempts.Attempt, seal *wire.Seal) {
	r := m.recovery
	if r == nil || seal.Decider != nil {
		return
	}
	c := summarizeCommit(t, seal)
	readUnconfirmed := slices.ContainsFunc(seal.Records, func(a *wire.Access) bool { return r.written[a.Base.Resource] })
	if len(c.Records)+len(c.Calls)+len(c.Effects)+len(c.Submissions) == 0 && !readUnconfirmed {
		return
	}
	for _, resource := range c.Records {
		r.written[resource] = true
	}
	commit := &wire.OutcomeRow{Digest: t.Id.Digest, ExactDigest: t.Id.ExactDigest, Name: m.submittedName(t.Id)}
	row := &wire.UnconfirmedRow{Workflow: c.Workflow, Commit: commit, Joins: m.submissions.JoinsOf(c.Workflow)}
	for _, a := range seal.Records {
		if a.Embedded && slices.ContainsFunc(a.Ops, record.Writes) {
			before := m.embedded.Get(a.Base.Resource)
			after, _ := record.Replay(before, a.Ops)
			row.Writes = append(row.Writes, &wire.UnconfirmedRow_Write{Resource: a.Base.Resource, Before: before, After: after})
		}
	}
	r.commits, r.rows = append(r.commits, c), append(r.rows, wire.Copy(row))
}

func summarizeCommit(t *attempts.Attempt, seal *wire.Seal) UnconfirmedCommit {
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
	return c
}

// parkUnconfirmed withholds and lists each such commit, and parks what it has submitted. Outbox.Doubt has withheld what it owes.
func (m *Machine) parkUnconfirmed() {
	if m.recovery == nil {
		return
	}
	for _, row := range m.recovery.rows {
		m.unconfirmed.Add(row)
	}
	for _, c := range m.recovery.commits {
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

// withheld is the reply to whoever would begin, submit or end an id whose commit is unconfirmed.
func withheld(workflow string) *wire.Reply {
	return cluster.Failure(api.Error_UNAVAILABLE, "after a recovery, it is not known whether workflow %q has committed; see the parked effects", workflow)
}

// restsOnUnconfirmed keeps a run from committing or declining on what may be taken back.
func (m *Machine) restsOnUnconfirmed(t *attempts.Attempt, seal *wire.Seal) *api.Error {
	workflow := m.unconfirmed.Beneath(seal)
	if workflow == "" {
		return nil
	}
	reason := api.Errorf(api.Error_EXTERNAL_WRITE, "it used records that workflow %q wrote, whose commit a recovery has left in doubt; see the parked effects", workflow)
	reason.Retryable = m.log.OutwaitsOperator(t.Id)
	return reason
}

// retrySubmission leaves a join parked while a commit of which it has heard may be taken back. Otherwise:
//
//	a recovery applies a child's commit, and parks its join     the join is retried, and mails a receipt
//	the commit is given up, since its charge was refunded
func (m *Machine) retrySubmission(row *submissions.Row, r *api.SteerRequest) *wire.Reply {
	switch child := m.unconfirmed.HeardBy(row.Born); {
	case child == "":
		m.submissions.RunNow(row, !r.InBulk)
	case !r.InBulk:
		return cluster.Failure(api.Error_INVALID, "workflow %q has heard that %q committed, which a recovery has left in doubt. "+
			"Resolve that first: see the parked effects", row.Workflow, child)
	}
	return &wire.Reply{Submission: m.submissions.Describe(row)}
}

func (m *Machine) isNotice(e *wire.Effect) bool {
	return e.Service == noticeService && m.unconfirmed.Get(e.Workflow) != nil
}

// resolveUnconfirmed takes a commit back if its notice is given up. Any other word lets it stand.
func (m *Machine) resolveUnconfirmed(workflow string, r *api.ResolveRequest) *api.Error {
	if givesUp(r.Action) {
		if err := m.takeBack(m.unconfirmed.Get(workflow)); err != nil {
			return err
		}
	}
	m.unconfirmed.Remove(workflow)
	m.outbox.Resolve(r, m.configurationVersion())
	return nil
}

// takeBack fails the id for good, since the effects and the submissions of its commit are still parked.
func (m *Machine) takeBack(row *wire.UnconfirmedRow) *api.Error {
	for _, w := range row.Writes {
		if !bytes.Equal(m.embedded.Get(w.Resource), w.After) {
			return api.Errorf(api.Error_INVALID, "a later commit has changed %s, so give that one up first. "+
				"If that one stands, resolve workflow %q as done, and put its records right yourself", w.Resource, row.Workflow)
		}
	}
	for _, w := range row.Writes {
		m.embedded.Replace(w.Resource, w.After, w.Before)
	}
	reason := api.Errorf(api.Error_FAILED, "after a recovery, an operator has said that its commit never reached a majority")
	failure := wire.Copy(row.Commit)
	failure.Outcome = &api.Outcome{State: api.Outcome_ABORTED, Epoch: m.log.Next(), Error: reason}
	failure.ExpiresUs = m.log.ClockUs + m.log.Settings.OutcomeMemoryUs
	m.dispatch.Remember(row.Workflow, failure)
	m.submissions.TakeBack(row.Joins, reason.Message)
	return nil
}
