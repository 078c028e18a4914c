# release-promise-frees-too-many-decimals: an operator's `release_promise` made a decimal `held` column negative

**Fixed** before any release. Found by a tester of [decimal adds](../decimal-adds.md).

Two promises held 12.05 of a `numeric(14,2)`. After `sluice_guard.release_promise` on one of them the column said -1142.95, so nothing kept the other's units.

**Cause.** A pin counts units of the last place, and that function subtracted the count itself.

**Fix.** It scales the count by the column's places.

**Test.** "are freed by an operator to the last place" in `TestHeldDecimals`.
