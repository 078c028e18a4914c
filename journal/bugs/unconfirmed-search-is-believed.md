# unconfirmed-search-is-believed: a read-only commit in a survivor's tail got no notice

**Fixed.** Found by reading.

**How it showed.** An unconfirmed commit deleted a record. A later one searched, and committed "none". The operator took the delete back, and that result stood.

**Cause.** A recovery left out a commit that had changed nothing, unless it had got a record that an unconfirmed commit wrote. A search names no record that it has missed.

**Fix.** Every commit in the tail is withheld, apart from a decider's. That is a few more notices, and one guess less.

**Test.** `TestASearchThatHasMissedAnUnconfirmedDeleteIsWithheld`.
