package overflow

// callsOnlyWhatIsSpare is false at level 6, where an unseen queue calls ever faster, however busy the cluster is.
func (o *Table) callsOnlyWhatIsSpare() bool { return o.log.Level() >= 7 }
