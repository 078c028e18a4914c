package core

import "sluice/internal/transport/wire"

// Errand reads the store for a Machine, on another goroutine. It may return a command, which is logged if this replica leads.
// That can be lost, or logged much later.
type Errand = func(Store) *wire.Command

// Probed has the prefixes of rows that are mostly looked for in vain, as the swept ones are. Each keeps its place, and may be nil.
type Probed = [2][]byte

// Shelver is a Machine that keeps waiting work in its store.
type Shelver interface {
	// NextErrand must be quick, and returns nil if there is none. It is called between entries, once the last errand has ended.
	NextErrand() Errand
	Probed() Probed
	// WantsCheckpoint brings the next one forward.
	WantsCheckpoint() bool
}

func (a *Applier) hastenCheckpoint() {
	if m, ok := a.machine.(Shelver); ok && m.WantsCheckpoint() && a.wanted == 0 {
		a.CheckpointSoon()
	}
}

// NextErrand is that of the machine, if it is a Shelver.
func (a *Applier) NextErrand() Errand {
	if m, ok := a.machine.(Shelver); ok {
		return m.NextErrand()
	}
	return nil
}

func (a *Applier) probed() Probed {
	if m, ok := a.machine.(Shelver); ok {
		return m.Probed()
	}
	return Probed{}
}

// ProposeOwn logs what an errand has returned, as from no gateway, if this replica leads and its log has room.
func (n *Node) ProposeOwn(now Time, command *wire.Command) {
	if command == nil || !n.Status().Leading || !n.Room(false) {
		return
	}
	encoded, err := EncodeCommand(command)
	if err != nil {
		panic(err)
	}
	_ = n.Propose(now, []Batch{{Commands: encoded}}) // the next errand finds the same
}
