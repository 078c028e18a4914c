# validator-parks-an-untyped-undo: a refund with no types of its own was parked once a validator refused its charge's argument

**Fixed** in Python and TypeScript. Found by the model that fixed [untyped-undo-is-parked](untyped-undo-is-parked.md).

**Cause.** The undo's arguments were loaded by the call's validators, and one took a quote only until it had been used.

**Fix.** An undo runs no check of the user's. A function is refused when it is declared unless its undo has a hint, or an `undoSchema`, that cannot refuse later.

That alone would trade a parked undo for a wrong one. A validator may both lower a code's case and check it, and an undo that skipped it would release `SPRING` where the call held `spring`.
So Python logs what the validator makes of the argument, and both SDKs refuse a call, before it runs, whose undo would get another value.

**What was tried.**

- Using the undo's hint only once the call's had lapsed, as before. An undo that asks for a `dict` then gets a model on every other day.
- Loading with the validators taken out of the schema, which would refuse nothing. Pydantic reuses a class's compiled validator, and Standard Schema has no way to do it.

**Cost.** One hint or schema for each such function, also where its validator could never lapse. Its arguments are loaded twice more before the call. A validator that changes its own result, as from dollars to cents, must move into the function.

**What remains.** Nobody can see into Go's `UnmarshalJSON`, and to refuse every type that has one would refuse each UUID and decimal. That is among [the conditions](../../docs/conditions.md).

**Tests.** Those of undos in sdk/python/tests/test_lost_results.py and sdk/typescript/test/fidelity.test.ts.

**The attempt to break it,** by a model that had not written it. The call's *result* was still loaded by its validators, so the release of a hold whose type refuses an expired one was parked. The undo's first parameter now has the same rule as the others.
And a check that Pydantic wraps in a function of its own passed as Pydantic's: `@validator`, `@root_validator`, a `Predicate`, a `TypeAdapter`, and a date's bound on a union. What such a function holds is now looked at too. Of 24 Zod schemas, each that runs a check of the user's was refused.
