package run

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/catalog/placeholder"
	"sluice/internal/transport/wire"
)

// maxPreviewBytes is more than a person will read. A preview is never cut short.
const maxPreviewBytes = 256 << 10

// maxSortedDepth bounds the work of sortMembers, which parses each level again.
const maxSortedDepth = 16

// approval returns what a person must say yes to before a reviewed run commits, or nil.
// It follows from the same calls as the seal, whoever answered them, so a worker has no say in it.
func (t *Attempt) approval() *wire.Ask {
	var wait time.Duration
	for _, c := range t.calls {
		if c.stands() && (wait == 0 || c.Tool.Approval < wait) && t.needsApproval(c.Tool) {
			wait = c.Tool.Approval
		}
	}
	if wait == 0 {
		return nil
	}
	preview := &api.Preview{}
	for _, c := range t.calls {
		if c.stands() && c.Tool.Tier != catalog.Read {
			preview.Effects = append(preview.Effects, t.preview(c))
		}
	}
	for _, submit := range t.submissions {
		preview.Effects = append(preview.Effects, previewOfSubmission(submit.Request))
	}
	// A Python worker sorts an object's members, and a TypeScript one that resumes its workflow does not.
	normal := wire.Copy(preview)
	for _, effect := range normal.Effects {
		effect.ArgumentsJson = sortMembers(maxSortedDepth, gjson.Parse(effect.ArgumentsJson))
	}
	shown := encode(&api.Approval{Workflow: t.id.Workflow, Attempt: t.id.Attempt, Preview: normal})
	ask := &wire.Ask{Preview: preview, Digest: fmt.Sprintf("%x", sha256.Sum256(shown)), WaitUs: wait.Microseconds(), StopsClock: t.patient}
	for _, effect := range normal.Effects { // placeholders differ from one attempt to the next
		effect.ArgumentsJson = strings.ReplaceAll(effect.ArgumentsJson, t.placeholderPrefix(), "\x00")
		effect.ReferencedAs = strings.ReplaceAll(effect.ReferencedAs, t.placeholderPrefix(), "\x00")
	}
	ask.Effects = fmt.Sprintf("%x", sha256.Sum256(encode(normal)))
	if t.runner.HasTokens {
		ask.Owner = wire.OwnerOf(t.id.Workflow)
	}
	return ask
}

func (t *Attempt) needsApproval(tool *catalog.Tool) bool {
	if tool.Approval == 0 {
		return false
	}
	var calls [][]byte
	for _, c := range t.calls {
		if c.stands() && c.Tool.Name == tool.Name {
			calls = append(calls, c.Arguments)
		}
	}
	return tool.NeedsApproval(calls)
}

// sortMembers orders the members of a value and of the objects in it. Unlike canonical it drops nothing, and keeps the
// order of names that a service may take for one name, where the last would win. So a yes covers no other meaning.
func sortMembers(depth int, value gjson.Result) string {
	if value.Type != gjson.JSON || depth == 0 {
		return value.Raw
	}
	type member struct{ order, text string }
	var members []member
	value.ForEach(func(name, inner gjson.Result) bool {
		text := sortMembers(depth-1, inner)
		if value.IsObject() {
			text = name.Raw + ":" + text
		}
		members = append(members, member{strings.ToLower(strings.ToUpper(name.Str)), text})
		return true
	})
	slices.SortStableFunc(members, func(a, b member) int { return strings.Compare(a.order, b.order) })
	texts := make([]string, len(members))
	for i, m := range members {
		texts[i] = m.text
	}
	if value.IsObject() {
		return "{" + strings.Join(texts, ",") + "}"
	}
	return "[" + strings.Join(texts, ",") + "]"
}

func (t *Attempt) preview(c *Call) *api.Effect {
	e := &api.Effect{Tool: c.Tool.Name, ArgumentsJson: string(c.Arguments), Tier: c.Tool.Tier.String(), NeedsApproval: t.needsApproval(c.Tool)}
	if c.Tool.Hold != nil {
		e.Hold = c.Tool.Hold.Name
	}
	if len(t.referencedPaths(c)) > 0 {
		e.ReferencedAs = placeholder.For(t.placeholderPrefix(), c.index)
	}
	return e
}

// resumeApprovalRequest waits for the answer to an approval request that was put through another gateway, if the run's
// reversible calls have been undone meanwhile. The review would have them made again at once. That would
// charge a customer a second time before anybody has said yes, and a refusal would end the workflow unanswered.
func (t *Attempt) resumeApprovalRequest(ctx context.Context) error {
	approvalRequest := t.approvalRequest
	if approvalRequest == "" {
		return nil
	}
	t.approvalRequest = ""
	undone := func(c *Call) bool {
		return c.reversible != nil && c.told.kind() != failedTag && t.pendingCall(c) == nil
	}
	ask := t.approval()
	if ask.GetDigest() != approvalRequest || len(t.pendingCalls.list) > 0 || !slices.ContainsFunc(t.calls, undone) {
		return nil
	}
	t.seals++
	_, err := t.submit(ctx, &wire.Seal{Number: t.seals, Ask: ask, Yielded: true})
	return err
}

// submit logs a seal. The log may stop the clock of an attempt that needs approval, so the gateway leaves its deadline to the log meanwhile.
func (t *Attempt) submit(ctx context.Context, seal *wire.Seal) (reply *wire.Reply, err error) {
	if ask := seal.Ask; ask != nil {
		if size := ask.Preview.SizeVT(); size > maxPreviewBytes {
			return nil, api.Errorf(api.Error_TOO_LARGE, "the effects to approve take %d bytes, and the limit is %d", size, maxPreviewBytes)
		}
		if t.id.Grant != 0 { // The request will end the grant.
			t.unlocked(func() { t.runner.FlushSteps(ctx) })
		}
		t.asked.Store(true)
		sinceUs, graceUs := t.runner.View.ClockUs(), t.graceUs.Swap(endlessUs)
		defer func() {
			if ask.StopsClock {
				graceUs += t.runner.View.ClockUs() - sinceUs
			}
			t.graceUs.Store(max(graceUs, reply.GetStale().GetDeadlineUs()-t.id.DeadlineUs))
		}()
	}
	t.runner.dropHintsAtLevel6(seal)
	done := t.passOn(ctx, seal)
	reply, err = t.log(ctx, &wire.Command{Body: &wire.Command_Seal{Seal: seal}})
	done() // not deferred, since it waits, and the simulator ends a killed gateway's tasks by a panic
	return reply, err
}

// endlessUs is longer than any wait, and still fits a time.Duration.
const endlessUs = 1 << 50

// Asked reports whether the attempt has sealed a run that needs approval.
func (t *Attempt) Asked() bool { return t.asked.Load() }
