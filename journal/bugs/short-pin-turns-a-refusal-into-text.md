# short-pin-turns-a-refusal-into-text: a number that equals a short PIN costs a refusal all of its members

**Fixed.** Found by a model that tested the fixes from outside.

A service's PIN was 1000, and it refused with `{"why": "too heavy", "max_kg": 1000}`. The worker got one string, which was not JSON, so code that reads `why` from the body cannot.

**Promise.** A refusal's `body` is the service's answer ([Python](../../docs/python.md)), in which [only the secret is hidden](../../docs/configuration.md#secrets).

**Cause.** Since [short-secret-shows-in-errors](short-secret-shows-in-errors.md), `Redactor.replace` in `gateway/driver/secret.go` also hides short numbers. It puts an unquoted mark there, and then quotes the whole document since that is invalid. 0.3.0 keeps the object.

**Fix.** A hidden number becomes a string, and the rest stays.

**Test.** `TestAHiddenNumberLeavesTheRestOfItsDocument`.

**Cost.** None.

**The attempt to break it,** by a model that had not written it. Put the PIN in a refusal as a negative number, a decimal, a member's name and inside an escaped string. The object stayed, with each hidden.
