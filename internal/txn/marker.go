package txn

import "sluice/internal/transport/wire"

// Release 0.2.0 kept nothing of a SQL statement once it was delivered, so no floor tells whether a database has those.
// `upgrade finish` therefore commits a marker in each database of a cluster that has run it. An older dump lacks that. Otherwise:
//
//	a seat is sold under 0.2.0, and the cluster is upgraded     a dump from before the sale is restored     the seat is sold again

// markerWorkflow stands in for the workflow of a marker.
const markerWorkflow = "(upgrade)"

const lostMarker = "the database lacks the marker of `sluice upgrade finish`, so it may also lack SQL statements that release 0.2.0 made. " +
	"Sluice cannot name those: check the database, and then resolve this as done"

func (m *Machine) lacksMarkers() bool { return m.hasBeenAtLevel3() && !m.log.HasMarkers }

// rememberMarkers raises each database's floor to its marker.
func (m *Machine) rememberMarkers(markers []*wire.Confirmed) {
	if m.log.HasMarkers {
		return
	}
	m.log.HasMarkers = true
	for _, marker := range markers {
		c := wire.Copy(marker)
		c.Workflow = markerWorkflow
		m.rememberCommit(c)
	}
}
