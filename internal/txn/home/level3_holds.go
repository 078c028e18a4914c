package home

import "sluice/internal/transport/wire"

func (m owner) TakeOver(undo *wire.Effect) {
	m.orderer.Send(&wire.Item{Kind: wire.Item_SPARE, Effect: undo})
}
