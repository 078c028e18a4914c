# deploy-changes-a-committed-call: after a deploy, a committed 500 USD is paid as 500 EUR

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A payout of 500 commits while its function's default currency is USD. A release changes the default, is admitted, and pays 500 EUR, in Python and TypeScript. The fix of default-changes-in-flight covered only a model's fields.

**Cause.** `internal/catalog/normal.go` drops defaults, and only reversible calls log theirs.

**A fix to try.** Log every call's defaults.

**Test.** The slow story `slow/clients/deploy_changes_a_committed_call.py`.
