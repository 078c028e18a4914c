// Package loops is the table of limits on how often a workflow's work is done again.
//
// Claims end the conflicts between workflows. These loops could outlast them, because another program, a clock, a person or the
// workflow's own code keeps changing something. Each row says what is counted, and what happens at the limit.
//
// A failing service is retried for a time, its retry_for, and a caller's SDK limits its own attempts. Neither is here.
package loops

// A gateway counts these for one attempt.
const (
	// MaxFutileRepairs is how many repairs in a row nobody else may have had a part in. The attempt then aborts.
	MaxFutileRepairs = 8
	// MaxFactRounds is how many facts one call may go through, as when others' debits keep getting in first. The call then fails.
	MaxFactRounds = 64
	// MaxDeclineMoves is how often a balance may move while a decline is confirmed. The decline then names it as unchecked.
	MaxDeclineMoves = 4
	// MaxCommitMoves is how often a balance may move while a commit is confirmed. The attempt then aborts.
	MaxCommitMoves = 8
	// MaxStaleVerdicts is how often a decider may find an attempt stale before it aborts. Other programs ignore
	// claims, and a statement that reads the clock never gets the same answer twice.
	MaxStaleVerdicts = 16
	// MaxFindings is how many different values a decider may find after the same writes to the same values. The commit is then refused.
	MaxFindings = 3
	// MaxMisguesses is how many verdicts or reviews may correct a run's reads of its own writes. Such reads are then rehearsed.
	MaxMisguesses = 2
)

// A relay or its lane counts these for one call or one intent.
const (
	// MaxRaises is how often a hosted function may raise an error while a workflow waits for it. The call then fails.
	MaxRaises = 3
	// MaxSearchMisses is how often an intent is applied again because a search did not find what its run was told. It is then refused.
	MaxSearchMisses = 4
	// MaxRedescribed is how often an intent's tables may seem altered and be found as before. Its own statement is then taken to alter them.
	MaxRedescribed = 5
	// MaxSessionsLost is how many sessions may be lost while an intent is applied alone. It is then refused.
	// A restart of the server costs at most one, because no intent is applied while the server is down.
	MaxSessionsLost = 3
)

// The replicas count these, so a change to one needs a protocol level.
const (
	// MaxUnclaimedRepairs is how often an attempt is repaired before it claims its answers. Room that appears on a sold-out
	// record is gone a moment later, so two repairs take a slow workflow from no to yes and back without delaying anybody.
	MaxUnclaimedRepairs = 2
	// MaxChainMisses is how often a database may have found an attempt's place in a chain wrong, and MaxChainedRepairs how often
	// it may have been repaired at all, for it still to get a pending value. It then waits for committed ones.
	MaxChainMisses, MaxChainedRepairs = 8, 32
	// MaxSpoiledYeses is how often an attempt's effects may change after a yes before it aborts. They may quote a record that is
	// written while the person reads, or a refusal that has a new request id each time. Such a workflow could never commit.
	MaxSpoiledYeses = 4
	// MaxUnexplainedFalls is how often a balance may fall as if an attempt's undo had cost a fee. The attempt then aborts.
	// It leaves room for real payouts, and is also the most fees that such an attempt pays on an account.
	MaxUnexplainedFalls = 4
	// MaxUnexplainedRounds is how many rounds an undo gets if no declared bound explains its refusal. It then stays parked.
	// Room may not be what it lacks, and on a busy account it would start new rounds faster than an operator can resolve one.
	MaxUnexplainedRounds = 8
	// DefaultTries is how often a submitted workflow may raise, unless its worker says otherwise. It is then parked.
	DefaultTries = 4
	// MaxLostAttempts is how many attempts a submitted workflow may lose with their workers. It is then parked.
	MaxLostAttempts = 5
	// MaxOutrunAttempts is how many of a submitted workflow's attempts may reach MaxSpoiledYeses. It is then parked.
	MaxOutrunAttempts = 5
	// MaxWastedAnswers is how often a submitted workflow may ask a person in vain. It is then parked.
	MaxWastedAnswers = 8
)
