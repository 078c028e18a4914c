package client

// readings are what some code knows of records: each as it was last read, with that code's writes since. The attempt's lock guards them.
//
// The functions of [All] each have their own. If they shared them, both could read 10, and the first one's 9 would pass for the second one's reading.
type readings struct {
	caller *readings
	own    map[address]reading
}

type reading struct {
	document document
	moment   int // later ones are higher
}

func (r *readings) last(at address) (_ document, found bool) {
	for ; r != nil; r = r.caller {
		if read, found := r.own[at]; found {
			return read.document, true
		}
	}
	return noRecord, false
}

// learn takes over what a function that the code has called has read, since that may have returned the values.
func (r *readings) learn(called *readings) {
	for at, read := range called.own {
		if read.moment > r.own[at].moment {
			put(&r.own, at, read)
		}
	}
}

func (tx *Tx) setReading(at address, d document) {
	tx.run.moments++
	put(&tx.readings.own, at, reading{d, tx.run.moments})
}

// keepReadings takes over what only a failed function has read, as it is without that function's writes. A variable may still hold it.
func (tx *Tx) keepReadings(failed *readings) {
	for at := range failed.own {
		if _, found := tx.readings.last(at); found {
			continue
		}
		read, found := tx.layer.keptDocument(at)
		if !found {
			read = tx.run.documents[at].document
		}
		tx.setReading(at, read)
	}
}
