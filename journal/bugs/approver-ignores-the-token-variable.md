# approver-ignores-the-token-variable: `Approver` ignores `$SLUICE_TOKEN`, and gets a 401

**Fixed.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** With tokens, `sluice approvals` takes the variable, and `Approver` in the same environment gets a 401. It may be meant, but no page says so.

**Cause.** Python's and TypeScript's `Approver` took every default of an `App` but this one.

**Fix.** Both take the variable. Go's SDK reads no token from the environment anywhere.

**Test.** `test_an_approver_takes_its_token_from_the_environment` in `sdk/python/tests/test_approver.py`, and `sdk/typescript/test/approver.test.ts`. The slow story is `slow/shop/approver_ignores_the_token_variable.py`.

**Cost.** None.
