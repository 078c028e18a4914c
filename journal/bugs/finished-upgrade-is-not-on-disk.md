# finished-upgrade-is-not-on-disk: data was refused after a finished upgrade from 0.1.0, with advice that had been followed

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** `upgrade finish` succeeded under 0.2.0, and the cluster was stopped at once. The next release refused its data, and said to run `upgrade finish`.

**Cause.** The new level was only in the log. The checkpoint before it was of level 2, which no later release can replay.

**Fix.** 0.2.0 cannot be mended, so the error now says to start that again for 30 s. No later upgrade has the gap, as long as every release opens all levels from 3 on.

**Test.** The script `operator/finished_upgrade_is_not_on_disk.py`, which now follows the step that the error gives.
