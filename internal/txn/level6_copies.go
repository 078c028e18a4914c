package txn

// noteClusterAtLevel6 has a copy under another name forget what its databases have committed. The parked effects stay.
// From level 7 it forgets nothing, since it may replace its original.
func (m *Machine) noteClusterAtLevel6(name string) {
	if m.log.Level() >= 7 {
		return
	}
	if m.tail.IsOfAnother(name) {
		m.tail.Clear()
		for _, database := range m.losses.Clear() {
			m.intents.Unbar(database)
		}
	}
	m.tail.NoteCluster(name)
}
