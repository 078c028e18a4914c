package intents

// sparesHealthyDatabases is false at level 5, where a joint seal may enter the lane of a database that is known to be down.
func (in *Table) sparesHealthyDatabases() bool { return in.log.Level() >= 6 }

// sharesRefusals is false at level 5, where only the gateway that is refused a session gives up others.
func (in *Table) sharesRefusals() bool { return in.log.Level() >= 6 }
