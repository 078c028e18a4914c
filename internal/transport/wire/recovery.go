package wire

// BeforeAnyKey is the Effect.first_wall_ms of an effect that may have been delivered in a history
// that was lost, under a key that nobody knows. It is older than any key's lifetime, so it is not resent.
const BeforeAnyKey = 1

// Round is the api.Parked.round of an effect. It rises whenever an operator has the effect sent again.
func (e *Effect) Round() uint32 { return e.Generation + e.Links.GetResends() + 1 }

// RescueBit turns a purchase's id into that of its requests for a new hold, whose generations tell them apart. No position is so high.
const RescueBit = 1 << 61

// IsPurchase reports whether a held call is sent after the commit, on a hold that expires.
func (h *Held) IsPurchase() bool { return h.RequestMs != 0 }

// GoesFirst reports whether a held call is a purchase, or one that a purchase follows. Neither may wait behind another run's effects.
func (h *Held) GoesFirst() bool { return h.IsPurchase() || h.LeadingMs != 0 }

// MayHaveSentSince returns the earliest time at which the lost history may have sent an effect under its present key.
// For one that may have been sent under another key, that is a time at which no key is of use.
func (l *Loss) MayHaveSentSince(e *Effect) (wallMs int64) {
	if e.Id > l.Certain {
		return BeforeAnyKey
	}
	return l.SinceWallMs
}
