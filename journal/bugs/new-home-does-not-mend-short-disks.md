# new-home-does-not-mend-short-disks: the advice for short disks cannot be undone, and does not help

**Fixed.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** The refusal and the runbook said to add a home. After `homes add`, all new workflows were still `OVERLOADED`.

**Cause.** New work is refused if any group is short, and a new home moves no data.

**Fix.** Both texts give only the remedy that works, and the runbook says to add a home beforehand.

**Test.** The slow story `slow/operator/new_home_does_not_mend_short_disks.py`. It used to add a home in any case, and now does what the refusal advises.

**Cost.** None.
