# deploy-empties-a-charges-result: after a deploy, a refund is sent with an empty id

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A release renames a member of a reversible function's result while charges stand, and is admitted. Go and TypeScript then refund an empty id and report success, so the charge stays. They also commit a resumed order with an empty charge id. Python parks the refund.

**Cause.** Only irreversible functions declare a result, so `internal/catalog/declared.go` sees no change.

**A fix to try.** Put every result's shape in the contract while calls stand.

**Test.** The slow story `slow/clients/deploy_empties_a_charges_result.py`.
