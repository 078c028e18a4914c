# catch-replaces-an-exact-number: a price of 11.06 is read as 0

**Fixed.** It came with [exact decimals](../exact-decimals.md), and was in no release. A model found it by trying schemas.

**How it showed.** In TypeScript, a `z.preprocess` renamed `price` to `each`, which was `z.number().catch(0)`. The program got 0, and no error. A pipe, an outer `catch` and a union's looser choice did the like, as did a fraction too long for a number.

**Cause.** A fraction becomes a number where the schema's JSON Schema asks for one. That does not show what a preprocess moves, so the number's schema was handed an `ExactNumber`, and its fallback hid the misfit.

**Fix.** `values/replaced.ts` asks the schema itself. If a value still holds an `ExactNumber`, it is parsed again to see whose digits the schema reads, and once more with plain numbers for the others. If the result then differs anywhere but in those numbers, the value is refused.

| other option | why not |
| --- | --- |
| refuse every schema with a `catch` | JSON Schema shows it as a default, and shows no `typeof` in a transform |
| refuse if an `ExactNumber` is not in the result | A schema may drop a member. And a loose object keeps the old name beside the 0 |
| take the result with plain numbers | Under an outer `catch`, untyped money beside the number would become a float |

**Cost.** Up to two more parses of a value that has an untyped fraction, and four in rare cases, so its transforms run that often. It was not timed. A value without one pays for a second walk.

**Test.** "no schema replaces a number for being an ExactNumber" in `fractions.test.ts`.
