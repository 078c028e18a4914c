# large-default-fails-its-call: a default of 300 KB fails every call that leaves it out

**Open.** A model found it while trying to break the fix of [deploy-changes-a-committed-call](deploy-changes-a-committed-call.md), which caused it.

**How it shows.** An irreversible function has a template of 300 KB as a default. Its workflow fails before the commit, with an error about a result that is over 262,144 bytes. 0.5.0 made the call.

**Cause.** A worker now answers the check of a held call with its defaults, so that they are logged. That answer has the limit of a result.

**What is left to try.** To log a hash of a large default, and have a try wait for a release that has the same one. Moving the value into the function's body avoids it.

**Test.** `slow/clients/large_default_fails_its_call.py`, which is expected to fail.
