# default-is-made-of-a-placeholder: a held call was logged with defaults that it would not have had

**Fixed.** Found before its release, by a model that ran the same programs with the SDKs of 0.5.0 and with the new ones. The fix of [deploy-changes-a-committed-call](deploy-changes-a-committed-call.md) had brought it.

**How it showed.** A mail's model has a field whose default is the last four characters of a booking's id, and that id is a quote. The function got `id}}` for `2345`, with no error, from a Pydantic factory, a `__post_init__` and a Zod transform.
Beside a quote that its schema did not take, TypeScript logged each listed default unchecked. Zod checks a given value and not a default, so `""` parked the call after the commit, and `.default({})` gained inner defaults.
Python gave the function `"fast"` for an enum with no hint, a dict in another order, and a copy of a string that it compared with `is`.

**Cause.** The worker loaded the arguments with the placeholder's text in them, and logged all that came out. And it took an equal value for the same one.

**Fix.** Python leaves an argument as it is if that has a placeholder and its type runs the user's code. It logs a parameter's default only if that comes back in its class and order, and hands a function its own string.
TypeScript takes only listed defaults beside a placeholder, and keeps each only if the parsed value stays as it is. To parse, it puts a plain value where the schema does not take the placeholder.

**Rejected.** To load with two different texts, and keep what agrees. Both may fall on one side of a test that the true value does not.

**What remains.** A default that is not logged is that of the release which runs the call, as in 0.5.0. A logged `5` for a `float` arrives as `5.0`, and a list as a copy. A call fails if its defaults make it too large to log.

**Test.** `test_no_default_is_made_of_a_placeholders_text` and `test_a_logged_default_is_what_python_would_give` in `sdk/python/tests/test_releases.py`, and "a held call's defaults are those of its final input" in `sdk/typescript/test/releases.test.ts`.

**Cost.** In TypeScript, three more parses for a held call whose schema has an optional member.
