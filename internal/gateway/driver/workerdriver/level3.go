package workerdriver

import "context"

// SetOld says that the worker was written for level 3, and has lists of unset fields inside its JSON, as the cluster stores them.
func (h *Host) SetOld(old bool) { h.old.Store(old) }

func (h *Host) usesStoredForm() bool { return h.old.Load() && h.readsUnset.Load() }

// TolerateWhile says until when calls may pass unchecked, if the worker cannot check them.
func (h *Host) TolerateWhile(holds func(context.Context) bool) { h.tolerated.Store(&holds) }

func (h *Host) isTolerated(ctx context.Context) bool {
	holds := h.tolerated.Load()
	return holds == nil || (*holds)(ctx)
}
