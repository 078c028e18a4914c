package run

import (
	"crypto/hmac"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// receipt returns the fact behind a call's answer, if the worker does not have it yet.
// It is signed because a made-up base would be written to the record.
func (t *Attempt) receipt(c *Call) []byte {
	var r wire.Receipt
	switch {
	case c.invalid != nil, c.Search != nil: // another gateway makes a search again
		return nil
	case c.Op != nil:
		b := t.bases[c.Resources[0]]
		if b == nil || b.signed {
			return nil
		}
		if b.signed = true; b.Pending {
			r.FencedRun = t.fence.run
		} else {
			r.Base, r.ConfigurationVersion = b.Base, t.basesSince
		}
	case c.Tool.Tier == catalog.Read:
		name := t.name(c)
		l := t.opaqueReads[name]
		if l == nil || l.signed {
			return nil
		}
		l.signed, r.Name, r.OpaqueRead, r.Result = true, name[:], l.OpaqueRead, l.result
	default:
		return nil // txn knows the pending calls
	}
	body := encode(&r)
	signed := t.sign(forReceipt, body)
	return append(body, signed[:]...)
}

func (t *Attempt) redeem(receipt []byte) error {
	var r wire.Receipt
	body := receipt[:max(0, len(receipt)-signatureBytes)]
	signed := t.sign(forReceipt, body)
	if !hmac.Equal(receipt[len(body):], signed[:]) || r.UnmarshalVT(body) != nil {
		return api.Errorf(api.Error_INVALID, "a receipt was not issued to this attempt of workflow %q", t.id.Workflow)
	}
	if r.FencedRun != 0 {
		t.fence = &fence{run: r.FencedRun}
	} else if r.Base != nil {
		t.bases[r.Base.Resource] = &base{Base: r.Base, signed: true}
		t.basesSince = min(t.basesSince, r.ConfigurationVersion)
	} else {
		t.keepOpaqueRead(callName(r.Name), &opaqueRead{OpaqueRead: r.OpaqueRead, result: r.Result, signed: true})
	}
	return nil
}
