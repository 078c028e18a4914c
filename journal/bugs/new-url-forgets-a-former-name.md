# new-url-forgets-a-former-name: a new url makes a renamed database forget its former name

**Open.** Found by a model that tested the operator's tools from outside.

## How it showed

A database's service was renamed, and its `url` was changed in a second step, as the documents advise. A restored dump then lacked commits from before the rename. Nothing was parked, and commits went on.

## Promise

D14e.

## Cause

At every change, `FollowRenames` in internal/txn/losses/renamed.go looks the heir up again by the old url. It finds none and clears `RenamedTo`, though that service is still configured. This is a hole in the fix of [renamed-database-hides-a-loss](renamed-database-hides-a-loss.md).

## Tests

The script is internal/lab/repro/scripts/databases/new_url_forgets_a_former_name.py.
