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

// This file tells package unconfirmed of the commits that a recovery cannot vouch for, and of all that each has made.

// noticeService stands in for a service where what is parked is about a whole commit. No configuration can have that name.
const noticeService = "(recovery)"

const unconfirmedReason = "the cluster was recovered, and the lost replicas may never have had the commit of this workflow. " +
	"They may have aborted it, told its caller so, and undone its calls. Ask its caller and its services. All that it has made " +
	"is withheld until you resolve this: as done if it stands, or as give-up, which fails it and its submissions, and puts its embedded records back"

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
	commits   []UnconfirmedCommit
	rows      []*wire.UnconfirmedRow
	children  map[string]*wire.UnconfirmedRow_Child // by their ids
	lastWrite map[string]*wire.UnconfirmedRow_Write // of each embedded record
}

// EndConfirmed says that the entries to come may never have reached a majority, and returns the position for Recover.
func (m *Machine) EndConfirmed() (certain uint64) {
	m.recovery = &recovery{children: map[string]*wire.UnconfirmedRow_Child{}, lastWrite: map[string]*wire.UnconfirmedRow_Write{}}
	return m.log.Position
}

// Unconfirmed returns the commits since EndConfirmed.
func (m *Machine) Unconfirmed() []UnconfirmedCommit { return m.recovery.commits }

// noteIfUnconfirmed precedes a commit. It leaves out a decider's, whose verdict is true in every history, and then returns nil.
// One that has only read is withheld too, since its result may rest on what is taken back, as on a search that has missed a deleted record.
func (m *Machine) noteIfUnconfirmed(t *attempts.Attempt, seal *wire.Seal) *wire.UnconfirmedRow {
	r := m.recovery
	if r == nil {
		return nil
	}
	c := summarizeCommit(t, seal)
	writes := m.noteEmbeddedWrites(c.Workflow, seal)
	for _, id := range c.Submissions {
		if child := r.children[id]; child != nil {
			child.AlsoBy = append(child.AlsoBy, c.Workflow)
		}
	}
	if seal.Decider != nil {
		return nil
	}
	commit := &wire.OutcomeRow{Digest: t.Id.Digest, ExactDigest: t.Id.ExactDigest, Name: m.submissions.Get(c.Workflow).GetName()}
	m.addTombstone(c.Workflow, commit)
	row := wire.Copy(&wire.UnconfirmedRow{Workflow: c.Workflow, Commit: commit, Joins: m.submissions.JoinsOf(c.Workflow)})
	row.Writes = writes
	for _, child := range c.Submissions {
		if m.submissions.Get(child) == nil { // or else the commit changes nothing of it
			r.children[child] = &wire.UnconfirmedRow_Child{Workflow: child}
			row.Children = append(row.Children, r.children[child])
		}
	}
	r.commits, r.rows = append(r.commits, c), append(r.rows, row)
	return row
}

// noteEmbeddedWrites returns what a commit is about to overwrite, and tells the unconfirmed commits that wrote it.
func (m *Machine) noteEmbeddedWrites(workflow string, seal *wire.Seal) (writes []*wire.UnconfirmedRow_Write) {
	for _, a := range seal.Records {
		if !a.Embedded || !slices.ContainsFunc(a.Ops, record.Writes) {
			continue
		}
		w := wire.Copy(&wire.UnconfirmedRow_Write{Resource: a.Base.Resource, Before: m.embedded.Get(a.Base.Resource)})
		if earlier := m.recovery.lastWrite[w.Resource]; earlier != nil {
			earlier.OverwrittenBy = workflow
		}
		m.recovery.lastWrite[w.Resource] = w
		writes = append(writes, w)
	}
	return writes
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
		for _, child := range row.Children {
			if submission := m.submissions.Get(child.Workflow); submission != nil {
				child.Born = submission.Born
				m.submissions.ParkUnconfirmed(submission, row.Workflow)
			}
		}
		m.unconfirmed.Add(row)
	}
	for _, c := range m.recovery.commits {
		e := m.newEffect(dispatch.BuiltIn, c.Workflow, noticeService)
		e.Payload, _ = (&wire.Payload{Arguments: c.describe()}).MarshalVT()
		e.Links.Noop = true
		m.outbox.Park(e, &wire.Result{Kind: wire.Result_IN_DOUBT, Reason: unconfirmedReason})
	}
}
