# sound-restore-parks-every-commit: a sound dump's restore parks every commit as lost

**Open.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** A dump with all 200 commits is restored, and one order arrives while its rows load. All 200 are parked as lost, and the database stays barred until a replay, which took 10 to 100 entries a second.

**Cause.** The lane's failed proof starts an audit. `Progress` in `pgdriver/lost.go` takes a missing or unloaded table for no commits, and never asks whether a restore is under way.

**A fix to try.** Have the audit wait while a restore is under way.

**Test.** The slow story `slow/operator/sound_restore_parks_every_commit.py`.
