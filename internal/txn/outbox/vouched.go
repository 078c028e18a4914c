package outbox

import (
	"slices"

	"sluice/internal/transport/wire"
)

// What a gateway has said of its tokens is kept with its relay's lease, so that it ends with that: see txn/tokens.go.

// Vouch takes the tokens of a gateway that has a relay's lease.
func (o *Outbox) Vouch(gateway uint64, vouched *wire.Vouched) {
	o.relays.Edit(gateway).Vouched = vouched
}

// Disown takes back a gateway's word for one token.
func (o *Outbox) Disown(gateway, token uint64) {
	if o.HasVouched(gateway) {
		vouched := o.relays.Edit(gateway).Vouched
		vouched.Tokens = slices.DeleteFunc(vouched.Tokens, func(other uint64) bool { return other == token })
	}
}

// HasVouched reports whether Vouch has been called under a gateway's present lease.
func (o *Outbox) HasVouched(gateway uint64) bool { return o.relays.Get(gateway).GetVouched() != nil }

// Vouched returns the tokens of the live gateways. They are not known if none was admitted, or while one has not said.
func (o *Outbox) Vouched() (tokens map[uint64]bool, known bool) {
	tokens = map[uint64]bool{}
	for relay := range o.relays.All() {
		if relay.Vouched == nil {
			return nil, false
		}
		known = known || !relay.Vouched.Refused
		for _, token := range relay.Vouched.Tokens {
			tokens[token] = true
		}
	}
	return tokens, known
}
