# decimal-is-rounded-in-silence: a put and a schedule's input were rounded

**Fixed.** Found by two models that tested the core and the clients from outside.

**How it showed.** A put of 1.005 into a column with `scale = 2` stored 1.01, while an add of it failed. A schedule's `input` of 12345678901234567.89 became an integer.

**Cause.** Nothing looked at a put's places, and PostgreSQL rounds. TOML gives a float for a fraction.

**Fix.** Such a put fails at its call. A new file is refused if a schedule's input has a float that needs over 15 digits. A long fraction that rounds to a short one, as 0.10000000000000000001 does, is not seen. Nor is a put into a column with no declared `scale`.

**Test.** `TestAPutThatItsColumnWouldRoundFails` and `TestAScheduleWhoseInputTOMLRoundsIsRefused`.

**Cost.** A program that put a computed float into such a column must round it itself.
