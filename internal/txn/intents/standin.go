package intents

import (
	"bytes"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// standIn cancels the effect of an intent that a restore discards, and starts the one that is listed in its place.
// That shows the request and the key which the decider may have had, since an operator will ask about those.
func (in *Table) standIn(t *attempts.Attempt, intent *wire.PendingIntent) *wire.Effect {
	e := in.newEffect(t, intent)
	if sent := in.outbox.Edit(intent.Effect); sent != nil {
		e.Payload, e.Steps = bytes.Clone(sent.Payload), bytes.Clone(sent.Steps)
		e.KeyId, e.KeyGeneration, e.KeyLeadership = sent.Id, sent.Generation, sent.Leadership
	}
	if in.hidesKey(intent) {
		e.Payload, e.Steps = bytes.Clone(DecidingCall(t.Seal()).Payload), nil
	}
	in.outbox.Cancel(intent.Effect)
	return e
}

// hidesKey reports whether the backup has a promise without its call, which may have been made all the same.
func (in *Table) hidesKey(intent *wire.PendingIntent) bool {
	return intent.Promise != nil && intent.Promise.Stage != wire.Promise_CALLING && in.listsCallsWithoutKeys()
}
