package workerdriver

// SetOld says that the worker was written for level 3, and has lists of unset fields inside its JSON, as the cluster stores them.
func (h *Host) SetOld(old bool) { h.old.Store(old) }

func (h *Host) usesStoredForm() bool { return h.old.Load() && h.readsUnset.Load() }
