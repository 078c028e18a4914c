# advice-on-resources-loses-an-update: the advice of `tools check` loses an update

**Open.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** services.md stores the tracking id with an irreversible statement. Its true resource, `orders/{ref}`, is refused: "give them different first segments". Do so, and the old tracking id overwrites a later workflow's. Guarantee 3 needs true resources, which this advice forbids.

**Cause.** `findRivals` in `internal/catalog/tool.go`.

**Test.** The slow story `slow/shop/advice_on_resources_loses_an_update.py`.
