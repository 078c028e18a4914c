# approver-ignores-the-token-variable: `Approver` ignores `$SLUICE_TOKEN`, and gets a 401

**Open.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** With tokens, `sluice approvals` takes the variable, and `Approver` in the same environment gets a 401. It may be meant, but no page says so.

**Cause.** `sdk/python/src/sluice/_worker/approver.py` does not read the variable.

**Test.** The slow story `slow/shop/approver_ignores_the_token_variable.py`.
