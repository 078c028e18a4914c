# new-home-does-not-mend-short-disks: the advice to add a home does not mend short disks

**Open.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** With short disks, the runbook and the refusal advise adding a home. That cannot be undone, and all new workflows are still `OVERLOADED` afterwards.

**Cause.** `shortOfDisk` in `node/groups.go` refuses all work if any group is short, wherever the new id would be kept.

**A fix to try.** Take that remedy out of both texts.

**Test.** The slow story `slow/operator/new_home_does_not_mend_short_disks.py`.
