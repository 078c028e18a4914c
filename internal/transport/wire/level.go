package wire

import "fmt"

// Replicas agree only if they apply the same rules at the same position of the log, whichever release each runs. So
// the log says which rules are in force, as a level. A release knows its own level and the one before, and behaves
// exactly as its predecessor did until an operator has raised the level. Otherwise:
//
//	replica 1 is upgraded, and its new rule lets a seal commit     replicas 2 and 3 make that seal wait
//	replica 1 leads, and the mail goes out                         replica 2 takes over, and aborts the workflow
//
// CONTRIBUTING.md says how to make a change that needs a level.

// Level is the newest that this build knows.
const Level = 4

// Knows reports whether a build whose newest level is given can work under another.
func Knows(newest, inForce uint32) bool { return inForce == newest || inForce == newest-1 }

// LevelError says that a build cannot work in a cluster.
type LevelError struct{ InForce, Newest uint32 }

func (e *LevelError) Error() string {
	if e.InForce > e.Newest {
		return fmt.Sprintf("the cluster has been switched to protocol level %d, and this release knows only up to %d: run the newer release",
			e.InForce, e.Newest)
	}
	return fmt.Sprintf("the cluster is at protocol level %d, and this release needs at least %d: "+
		"upgrade by way of the releases between, with `sluice upgrade finish` after each", e.InForce, e.Newest-1)
}

// RequireLevel stops a state machine, by panicking with a LevelError, unless this build knows a level. 0 is no level yet.
func RequireLevel(inForce uint32) {
	if inForce != 0 && !Knows(Level, inForce) {
		panic(&LevelError{InForce: inForce, Newest: Level})
	}
}

// Outdated reports whether a gateway says that it does not know the level in force. It must then be given no job.
func (b *HeartbeatBatch) Outdated(inForce uint32) bool { return b.GetLevel() != 0 && b.Level < inForce }
