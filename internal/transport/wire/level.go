package wire

import "fmt"

// Replicas agree only if they apply the same rules at the same position of the log, whichever release each runs. So
// the log says which rules are in force, as a level. A release knows its own level and some before, and behaves
// exactly as its predecessors did until an operator has raised the level. Otherwise:
//
//	replica 1 is upgraded, and its new rule lets a seal commit     replicas 2 and 3 make that seal wait
//	replica 1 leads, and the mail goes out                         replica 2 takes over, and aborts the workflow
//
// CONTRIBUTING.md says how to make a change that needs a level.

// Level is the newest that this build knows.
const Level = 7

// OldestLevel is the oldest that this build can work under, and whose data it opens.
const OldestLevel = 6

// OldestWorkerLevel is the least that a worker's heartbeats may give. No later level has changed what workers must send.
const OldestWorkerLevel = 5

// MayJoin reports whether a gateway that announces a level is let into a cluster. Replicas of every release agree on it.
func MayJoin(announced, inForce uint32) bool { return inForce == announced || inForce == announced-1 }

// LevelError says that a build cannot work in a cluster.
type LevelError struct{ InForce, Oldest, Newest uint32 }

func (e *LevelError) Error() string {
	if e.InForce > e.Newest {
		return fmt.Sprintf("the cluster has been switched to protocol level %d, and this release knows only up to %d: run the newer release",
			e.InForce, e.Newest)
	}
	return fmt.Sprintf("the cluster or its data is at protocol level %d, and this release needs at least %d. Upgrade by way of %s: "+
		"start every node with that release, or restore a backup with it, run `sluice upgrade finish` until it succeeds, and let the nodes run for 30 s more. "+
		"If that has been done, this node was stopped before it had saved the new level: start it with that release again, and let it run for 30 s beside its cluster",
		e.InForce, e.Oldest, nextRelease(e.InForce))
}

// nextRelease names the newest release that opens data of an old level.
func nextRelease(level uint32) string {
	switch {
	case level < 3:
		return "0.2.0"
	case level < 5:
		return "0.4.0"
	}
	return "0.5.0"
}

// RequireLevel stops a state machine, by panicking with a LevelError, unless this build knows a level. 0 is no level yet.
func RequireLevel(inForce uint32) {
	if inForce != 0 && (inForce < OldestLevel || inForce > Level) {
		panic(&LevelError{InForce: inForce, Oldest: OldestLevel, Newest: Level})
	}
}

// Outdated reports whether a gateway says that it does not know the level in force. It must then be given no job.
func (b *HeartbeatBatch) Outdated(inForce uint32) bool { return b.GetLevel() != 0 && b.Level < inForce }
