package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/wire"
)

const signatureBytes = 16

// receipt returns the fact behind a call's answer, if the worker does not have it yet.
// It is signed because a made-up base would be written to the record.
func (t *Try) receipt(c *Call) []byte {
	var r wire.Receipt
	switch {
	case c.invalid != nil:
		return nil
	case c.Op != nil:
		b := t.bases[c.Resources[0]]
		if b == nil || b.signed {
			return nil
		}
		b.signed, r.Base = true, b.Base
	case c.Tool.Tier == catalog.Read:
		r.Name = t.name(c)
		l := t.looks[r.Name]
		if l == nil || l.signed {
			return nil
		}
		l.signed, r.Look, r.Result = true, l.Look, l.result
	default:
		return nil // txn knows the postings
	}
	body := encode(&r)
	return append(body, t.sign(body)...)
}

func (t *Try) redeem(receipt []byte) error {
	var r wire.Receipt
	body := receipt[:max(0, len(receipt)-signatureBytes)]
	if !hmac.Equal(receipt[len(body):], t.sign(body)) || r.UnmarshalVT(body) != nil {
		return api.Errorf(api.Error_INVALID, "a receipt was not issued to this try of workflow %q", t.id.Workflow)
	}
	if r.Base != nil {
		t.bases[r.Base.Resource] = &base{Base: r.Base, signed: true}
	} else {
		t.keepLook(r.Name, &look{Look: r.Look, result: r.Result, signed: true})
	}
	return nil
}

func (t *Try) sign(body []byte) []byte { return t.gateway.sign(t.id.Workflow, t.id.Try, body) }

func (g *Gateway) sign(workflow string, try uint32, body []byte) []byte {
	mac, reused := g.macs.Get().(hash.Hash)
	if !reused {
		mac = hmac.New(sha256.New, g.Identity.Secret)
	}
	defer g.macs.Put(mac)
	mac.Reset()
	mac.Write(binary.BigEndian.AppendUint32(append([]byte(workflow), 0), try))
	mac.Write(body)
	return mac.Sum(nil)[:signatureBytes]
}
