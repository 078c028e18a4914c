package outbox

// sendsFollowersUnasked reports whether the later effects of a run go out when an earlier one is given up.
func (o *Outbox) sendsFollowersUnasked() bool { return o.owner.Level() < 4 }
