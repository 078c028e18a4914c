package wire

// These are the messages that a Decoder lends. Each case is a field's number and its wire type.

// A room is a message with the memory for its parts.
type (
	logCallRoom struct {
		body           Command_LogCall
		logCall        LogCall
		call           PendingCall
		floor, ceiling int64
	}
	reportRoom struct {
		body    Command_Report
		report  Report
		result  Result
		balance int64
	}
	sealRoom struct {
		body Command_Seal
		seal Seal
	}
	accessRoom struct {
		access Access
		base   Base
	}
	opRoom struct {
		op       Op
		min, max int64
	}
	chunksRoom struct {
		body   Command_Chunks
		chunks Chunks
	}
	effectRoom struct {
		effect Effect
		links  Links
	}
)

func (d *Decoder) batch(b []byte) *Batch {
	m := d.batches.Next()
	*m = Batch{Commands: m.Commands[:0]}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | fixed64:
			m.Gateway = f.number
		case 2<<3 | delimited:
			m.Commands = append(m.Commands, d.command(f.data))
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) command(b []byte) *Command {
	m := d.commands.Next()
	*m = Command{}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | varint:
			m.Id = f.number
		case 2<<3 | delimited:
			m.Attempt = d.attempt(f.data)
		case 19<<3 | delimited:
			m.Lookup = d.lookup(f.data)
		case 6<<3 | delimited:
			m.Body = d.logCall(f.data)
		case 15<<3 | delimited:
			m.Body = d.report(f.data)
		case 8<<3 | delimited:
			m.Body = d.seal(f.data)
		case 300<<3 | delimited:
			m.Body = d.chunkSet(f.data)
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) attempt(b []byte) *Attempt {
	m := d.attempts.Next()
	*m = Attempt{}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			m.Workflow = f.string()
		case 2<<3 | fixed32:
			m.Attempt = uint32(f.number)
		case 3<<3 | varint:
			m.Incarnation = uint32(f.number)
		case 4<<3 | varint:
			m.Lease = f.number
		case 5<<3 | varint:
			m.DeadlineUs = int64(f.number)
		case 6<<3 | fixed64:
			m.Digest = f.number
		case 700<<3 | varint:
			m.Detailed = f.bool()
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) lookup(b []byte) *Lookup {
	m := d.lookups.Next()
	*m = Lookup{}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | varint:
			m.Position = f.number
		case 2<<3 | varint:
			m.Homes = uint32(f.number)
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) logCall(b []byte) *Command_LogCall {
	room := d.logCalls.Next()
	m := &room.logCall
	*m = LogCall{}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			m.PendingCall = d.pendingCall(f.data, room)
		default:
			f.leaveTo(m)
		}
	}
	room.body.LogCall = m
	return &room.body
}

func (d *Decoder) pendingCall(b []byte, room *logCallRoom) *PendingCall {
	m := &room.call
	*m = PendingCall{Resources: m.Resources[:0], Commutes: m.Commutes[:0]}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			m.Name = f.data
		case 100<<3 | varint:
			m.ConfigurationVersion = f.number
		case 3<<3 | delimited:
			m.Service = f.string()
		case 4<<3 | delimited:
			m.Payload = f.data
		case 5<<3 | delimited:
			m.Resources = append(m.Resources, f.string())
		case 6<<3 | varint:
			m.Account = f.bool()
		case 7<<3 | varint:
			m.Delta = f.signed()
		case 8<<3 | delimited:
			m.Tool = f.string()
		case 9<<3 | delimited:
			m.Commutes = append(m.Commutes, f.string())
		case 62<<3 | varint:
			m.Floor = f.optional(&room.floor)
		case 230<<3 | varint:
			m.Ceiling = f.optional(&room.ceiling)
		case 231<<3 | varint:
			m.SharesWithOpposites = f.bool()
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) report(b []byte) *Command_Report {
	room := d.reports.Next()
	m := &room.report
	*m = Report{}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | varint:
			m.Effect = f.number
		case 2<<3 | varint:
			m.Grant = f.number
		case 3<<3 | delimited:
			m.Result = d.result(f.data, room)
		case 5<<3 | varint:
			m.Home = uint32(f.number)
		default:
			f.leaveTo(m)
		}
	}
	room.body.Report = m
	return &room.body
}

func (d *Decoder) result(b []byte, room *reportRoom) *Result {
	m := &room.result
	*m = Result{}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | varint:
			m.Kind = Result_Kind(f.number)
		case 2<<3 | delimited:
			m.Value = f.data
		case 4<<3 | varint:
			m.Balance = f.optional(&room.balance)
		case 5<<3 | varint:
			m.Version = f.number
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) seal(b []byte) *Command_Seal {
	room := d.seals.Next()
	m := &room.seal
	*m = Seal{Records: m.Records[:0], OpaqueReads: m.OpaqueReads[:0], PendingCalls: m.PendingCalls[:0], Held: m.Held[:0]}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | varint:
			m.Number = uint32(f.number)
		case 100<<3 | varint:
			m.ConfigurationVersion = f.number
		case 2<<3 | delimited:
			m.Records = append(m.Records, d.access(f.data))
		case 3<<3 | delimited:
			m.OpaqueReads = append(m.OpaqueReads, d.opaqueRead(f.data))
		case 4<<3 | delimited:
			m.PendingCalls = f.appendPacked(m.PendingCalls)
		case 5<<3 | delimited:
			m.Held = append(m.Held, d.heldEffect(f.data))
		case 6<<3 | delimited:
			m.Result = f.data
		case 7<<3 | varint:
			m.BudgetMs = uint32(f.number)
		case 10<<3 | delimited:
			m.Tools = f.data
		default:
			f.leaveTo(m)
		}
	}
	room.body.Seal = m
	return &room.body
}

func (d *Decoder) access(b []byte) *Access {
	room := d.accesses.Next()
	m := &room.access
	*m = Access{Ops: m.Ops[:0]}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			m.Base = d.base(f.data, room)
		case 2<<3 | delimited:
			m.Ops = append(m.Ops, d.op(f.data))
		case 3<<3 | varint:
			m.Account = f.bool()
		case 4<<3 | delimited:
			m.Service = f.string()
		case 130<<3 | varint:
			m.Refusable = f.bool()
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) base(b []byte, room *accessRoom) *Base {
	m := &room.base
	*m = Base{}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			m.Resource = f.string()
		case 3<<3 | delimited:
			m.Value = f.data
		case 4<<3 | varint:
			m.Version = f.number
		case 5<<3 | varint:
			m.Position = f.number
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) op(b []byte) *Op {
	room := d.ops.Next()
	m := &room.op
	*m = Op{}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | varint:
			m.Kind = Op_Kind(f.number)
		case 2<<3 | delimited:
			m.Field = f.string()
		case 3<<3 | delimited:
			m.Value = f.data
		case 4<<3 | varint:
			m.Delta = f.signed()
		case 5<<3 | varint:
			m.Min = f.optional(&room.min)
		case 6<<3 | varint:
			m.Max = f.optional(&room.max)
		case 7<<3 | varint:
			m.Refused = f.bool()
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) opaqueRead(b []byte) *OpaqueRead {
	m := d.reads.Next()
	*m = OpaqueRead{Resources: m.Resources[:0]}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			m.Resources = append(m.Resources, f.string())
		case 2<<3 | varint:
			m.Since = f.number
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) heldEffect(b []byte) *Held {
	m := d.held.Next()
	*m = Held{Resources: m.Resources[:0], ReferencedPaths: m.ReferencedPaths[:0]}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			m.Service = f.string()
		case 2<<3 | delimited:
			m.Payload = f.data
		case 3<<3 | delimited:
			m.Resources = append(m.Resources, f.string())
		case 4<<3 | varint:
			m.Ordered = f.bool()
		case 5<<3 | delimited:
			m.OrderingKey = f.string()
		case 6<<3 | varint:
			m.Chained = f.bool()
		case 7<<3 | varint:
			m.Referenced = f.bool()
		case 90<<3 | delimited:
			m.ReferencedPaths = append(m.ReferencedPaths, f.string())
		case 8<<3 | varint:
			m.Index = uint32(f.number)
		case 130<<3 | varint:
			m.Refusable = f.bool()
		case 131<<3 | varint:
			m.Irreversible = f.bool()
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) chunkSet(b []byte) *Command_Chunks {
	room := d.chunkSets.Next()
	m := &room.chunks
	*m = Chunks{Chunks: m.Chunks[:0]}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 3<<3 | delimited:
			m.Chunks = append(m.Chunks, d.chunk(f.data))
		default:
			f.leaveTo(m)
		}
	}
	room.body.Chunks = m
	return &room.body
}

func (d *Decoder) chunk(b []byte) *Chunk {
	m := d.chunks.Next()
	*m = Chunk{}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | varint:
			m.Number = f.number
		case 2<<3 | fixed64:
			m.Leadership = f.number
		case 3<<3 | fixed64:
			m.PreviousLeadership = f.number
		case 4<<3 | varint:
			m.Position = f.number
		case 5<<3 | delimited:
			m.Items = f.data
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) item(b []byte) *Item {
	m := d.items.Next()
	*m = Item{After: m.After[:0], Awaited: m.Awaited[:0]}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | varint:
			m.Kind = Item_Kind(f.number)
		case 2<<3 | delimited:
			m.Effect = d.effect(f.data)
		case 3<<3 | varint:
			m.Ancestor = f.number
		case 4<<3 | delimited:
			m.After = f.appendPacked(m.After)
		case 5<<3 | delimited:
			m.Awaited = f.appendPacked(m.Awaited)
		case 6<<3 | varint:
			m.Result = Result_Kind(f.number)
		case 7<<3 | delimited:
			m.Workflow = f.string()
		case 8<<3 | delimited:
			m.Outcome = f.data
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) effect(b []byte) *Effect {
	room := d.effects.Next()
	m := &room.effect
	*m = Effect{Writes: m.Writes[:0]}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | varint:
			m.Id = f.number
		case 100<<3 | fixed64:
			m.Leadership = f.number
		case 700<<3 | varint:
			m.Detailed = f.bool()
		case 101<<3 | varint:
			m.ConfigurationVersion = f.number
		case 2<<3 | delimited:
			m.Workflow = f.string()
		case 3<<3 | delimited:
			m.Service = f.string()
		case 4<<3 | delimited:
			m.Payload = f.data
		case 5<<3 | delimited:
			m.Writes = append(m.Writes, d.write(f.data))
		case 14<<3 | delimited:
			m.Links = d.links(f.data, room)
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) links(b []byte, room *effectRoom) *Links {
	m := &room.links
	*m = Links{OrderingKeys: m.OrderingKeys[:0], Resources: m.Resources[:0]}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			m.OrderingKeys = append(m.OrderingKeys, f.string())
		case 5<<3 | varint:
			m.Index = uint32(f.number)
		case 6<<3 | varint:
			m.Referenced = f.bool()
		case 7<<3 | varint:
			m.Batched = f.bool()
		case 11<<3 | fixed64:
			m.Gateway = f.number
		case 12<<3 | delimited:
			m.Resources = append(m.Resources, f.string())
		case 131<<3 | varint:
			m.Refusable = f.bool()
		case 132<<3 | varint:
			m.Irreversible = f.bool()
		case 16<<3 | varint:
			m.Home = uint32(f.number)
		case 18<<3 | varint:
			m.Tally = uint32(f.number)
		default:
			f.leaveTo(m)
		}
	}
	return m
}

func (d *Decoder) write(b []byte) *Write {
	m := d.writes.Next()
	*m = Write{}
	for f := d.fields(b); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			m.Resource = f.string()
		case 2<<3 | varint:
			m.Version = f.number
		case 3<<3 | delimited:
			m.Value = f.data
		default:
			f.leaveTo(m)
		}
	}
	return m
}
