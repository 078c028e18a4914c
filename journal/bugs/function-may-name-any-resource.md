# function-may-name-any-resource: one token's function can hold up every other token's work

**Fixed.** Found by a model that read the documents.

**How it showed.** A token with `--offers` and no `--resources` declared a function on `order/{id}`.

**Cause.** `Caller.resources` took no list for `*`.

**Fix.** No list now allows no resource, and the refusal says what to add. A token that may call every tool, or offer every function, keeps the default of all: it can park a call on any resource as it is.
To have `sluice token` demand `--resources` was rejected, since it would have left the tokens that exist as they were.

The first version forgot gateways without tokens, and refused every function with a resource there. The SDKs' scenarios caught that, and `TestWithoutTokensAFunctionNamesAnyResource` now does.

**Test.** `TestANarrowTokenNamesNoResourceByDefault`, and the script `connectors/function_may_name_any_resource.py`.

**Cost.** A narrow token whose functions name resources needs `resources` before the upgrade. Its file still loads.

**The attempt to break it,** by a model that had not written it. Narrow tokens with and without resources were refused another family, a templated first segment and a mixed list.
