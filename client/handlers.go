package client

import "sluice/api"

// handlers holds what awaits each response of a stream. Ids rise, and most are answered soon, so nearly all fit in a ring.
type handlers struct {
	recent [64]struct {
		id     uint64
		handle func(*api.Response)
	}
	older map[uint64]func(*api.Response)
}

func (h *handlers) add(id uint64, handle func(*api.Response)) {
	slot := &h.recent[id%uint64(len(h.recent))]
	if slot.handle != nil {
		put(&h.older, slot.id, slot.handle)
	}
	slot.id, slot.handle = id, handle
}

// take returns nil if nothing awaits the response.
func (h *handlers) take(id uint64) (handle func(*api.Response)) {
	if slot := &h.recent[id%uint64(len(h.recent))]; slot.id == id {
		handle, slot.handle = slot.handle, nil
		return handle
	}
	handle = h.older[id]
	delete(h.older, id)
	return handle
}
