package wire

// KeepWait is Copy for a wait. A seal takes about ten allocations, where Copy would take a hundred and decode it anew.
// Whoever keeps a string of that copy keeps all its strings and payloads in memory.
func KeepWait(w *Wait) *Wait {
	lent := w.Command
	seal := lent.GetSeal()
	if seal == nil || lent.Attempt == nil || w.Need != nil || len(lent.TimeoutsMs)+len(lent.LifetimesMs) > 0 {
		return Copy(w)
	}
	own := new(struct {
		wait    Wait
		command Command
		body    Command_Seal
		attempt Attempt
		seal    Seal
	})
	var k keeper
	k.countAttempt(lent.Attempt)
	k.countSeal(seal)
	Overwrite(&own.wait, w)
	Overwrite(&own.command, lent)
	own.wait.Command, own.command.Body = &own.command, &own.body
	own.command.Attempt, own.body.Seal = k.keepAttempt(&own.attempt, lent.Attempt), k.keepSeal(&own.seal, seal)
	if lent.Lookup != nil {
		own.command.Lookup = Copy(lent.Lookup)
	}
	return &own.wait
}

// stock is one allocation for all the values of a type that a copy needs.
type stock[T any] struct {
	need int
	rest []T
}

// take returns nil for none. To append to its result changes no other value.
func (s *stock[T]) take(n int) []T {
	if n == 0 {
		return nil
	}
	if s.rest == nil {
		s.rest = make([]T, s.need)
	}
	taken := s.rest[:n:n]
	s.rest = s.rest[n:]
	return taken
}

func (s *stock[T]) one() *T { return &s.take(1)[0] }

func (k *keeper) keepBytes(lent []byte) []byte {
	if len(lent) == 0 {
		return nil
	}
	own := k.bytes.take(len(lent))
	copy(own, lent)
	return own
}

func (k *keeper) keepString(lent string) string { return asString(k.keepBytes(asBytes(lent))) }

func (k *keeper) countStrings(list []string) {
	k.strings.need += len(list)
	for _, s := range list {
		k.bytes.need += len(s)
	}
}

func (k *keeper) keepStrings(lent []string) []string {
	if len(lent) == 0 {
		return nil
	}
	own := k.strings.take(len(lent))
	for i, s := range lent {
		own[i] = k.keepString(s)
	}
	return own
}

// cloneList returns nil for an empty list, whose room a Decoder will use again.
func cloneList[T any](lent []T) []T { return append([]T(nil), lent...) }
