# new-url-forgets-a-former-name: a new url made a renamed database forget its former name

**Fixed.** Found by a model that tested the operator's tools from outside.

A database's service was renamed, and its `url` was changed in a second step, as the documents advise. A restored dump then lacked commits from before the rename. Nothing was parked, and commits went on.

**Promise.** D14e.

**Cause.** At every change, `FollowRenames` looked the heir up again by the old url. It found none and cleared `RenamedTo`, though that service was still configured. This was a hole in the fix of [renamed-database-hides-a-loss](renamed-database-hides-a-loss.md).

**Fix.** An heir keeps a history under any url: see [which service answers for a history](../renamed-databases.md).

**The same mistake elsewhere.** A database could be renamed onto the name of a dropped one, or two could swap names. Each was then asked for the other's commits, and those were parked as lost. Such a file is now refused.

**Tests.** `TestAHistoryFollowsItsDatabase`, and the script `databases/new_url_forgets_a_former_name.py`.

**Cost.** A database cannot be renamed to a name under which another has committed.
