# unused-home-blocks-all-homes: a home that had never answered could not be founded anew

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** A backup was taken between `homes add` and the home's first answer. After its restore, `sluice found` said that the home's data was lost, and later homes waited behind it.

**Cause.** `found` took every added home to have data. `homes add` and backups ask whether it has answered.

**Fix.** `found` asks the same.

**Test.** `TestAHomeThatNeverAnsweredCanBeFoundedAnew`.

**The attempt to break it,** by a model that had not written it. Only read the change and reran its script, which passes.
