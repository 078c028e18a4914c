# stopped-dev-leaves-locks-that-nothing-names: Ctrl-C of `sluice dev --config` strands a booking's locks

**Open.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** Its data goes, but prepared transactions and held units stay. After a restart that order times out. `status`, `parked` and `tools check` see nothing.

**Cause.** Not traced beyond the new cluster's other id.

**Test.** The slow story `slow/shop/stopped_dev_leaves_locks_that_nothing_names.py`.
