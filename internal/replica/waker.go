package replica

import (
	"sync/atomic"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/transport/wire"
)

// errandEvery lets what falls due gather, since each errand may cost an entry of the log.
const errandEvery = 10 * time.Millisecond

// waker runs the machine's errands, one at a time.
type waker struct {
	errands chan core.Errand
	busy    atomic.Bool
}

// start is for the machine's holder.
func (w *waker) start(applier *core.Applier) {
	if w.busy.Load() {
		return
	}
	if errand := applier.NextErrand(); errand != nil {
		w.busy.Store(true)
		w.errands <- errand
	}
}

func (s *server) runErrands() error {
	for {
		errand, ok := take(s.ctx, s.waker.errands)
		if !ok {
			return nil
		}
		var command *wire.Command
		s.disk.store.Lend(func(store core.Store) { command = errand(store) })
		s.post(func() { s.node.ProposeOwn(s.now(), command) })
		pause(s.ctx, errandEvery)
		s.waker.busy.Store(false)
	}
}
