package wire

// IsWithin reports whether a log has been at this mark, given another at which it has been.
func (m *Mark) IsWithin(later *Mark) bool {
	return later.Leadership == m.Leadership && later.Position >= m.Position
}

// MayBeForgotten reports whether a mark may be of a leadership older than the past ones that a log keeps, oldest first.
func (m *Mark) MayBeForgotten(past []*Mark, kept int) bool {
	return len(past) >= kept && m.Position <= past[0].Position
}

// RewoundReason says why a group whose log lacks a mark is not used, and what to do.
const RewoundReason = "its log lacks entries that a gateway saw confirmed, as if the disks were put back to an earlier time. " +
	"Stop all nodes, and start the replicas on their latest disks, or accept the loss with `sluice recover`"
