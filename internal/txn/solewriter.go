package txn

import "slices"

// With sole_writer, a remembered balance is used without asking the service. An answer that Sluice's own entries
// do not explain proves that declaration false. From then on the account is treated as if it had not been made.

// maxOtherWriters is how many such accounts are listed. After that a whole collection is listed at a time.
const maxOtherWriters = 32

func (m *Machine) soleWriter(account string) bool {
	listed := func(name string) bool { return name == account || name == root(account) }
	return slices.Contains(m.settings().SoleWriter, root(account)) && !slices.ContainsFunc(m.cluster.OtherWriters, listed)
}

func (m *Machine) noteOtherWriter(account string) {
	if !m.soleWriter(account) {
		return
	}
	if len(m.cluster.OtherWriters) >= maxOtherWriters {
		account = root(account)
	}
	m.cluster.OtherWriters = append(m.cluster.OtherWriters, account)
}

// otherWriters lists those about which the configuration is still wrong.
func (m *Machine) otherWriters() []string {
	corrected := func(name string) bool { return !slices.Contains(m.settings().SoleWriter, root(name)) }
	return slices.DeleteFunc(slices.Clone(m.cluster.OtherWriters), corrected)
}
