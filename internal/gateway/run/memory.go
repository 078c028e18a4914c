package run

// Each is what an item takes besides its texts. A record's includes its share of the seal.
const (
	bytesPerRecord    = 512
	bytesPerListedKey = 128
)

// FactBytes is the memory of all that the attempt has learned. Its answers are no measure of that:
// a search keeps twenty times the text of each small record, and an add keeps a whole record to answer null.
func (t *Attempt) FactBytes() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	bytes := t.repair.SizeVT()
	for _, b := range t.bases {
		bytes += bytesPerRecord + len(b.Resource) + len(b.Value)
	}
	for _, l := range t.listings {
		bytes += l.Search.SizeVT() + len(l.Keys)*bytesPerListedKey + 2*l.result.SizeVT() // its documents are copies
	}
	for _, read := range t.opaqueReads {
		bytes += read.OpaqueRead.SizeVT() + read.result.SizeVT()
	}
	for _, f := range t.verdicts.findings {
		bytes += len(f.value)
	}
	for _, p := range t.pendingCalls.list {
		bytes += p.Result.SizeVT()
	}
	for _, calls := range [][]*Call{t.calls, t.previous} {
		for _, c := range calls {
			if c != nil {
				bytes += c.shown.SizeVT() + c.latest.SizeVT() + len(c.vetted.GetBefore()) + len(c.completed)
			}
		}
	}
	return bytes
}
