# rename-cannot-mend-models-in-a-dict: `records rename` could not reach below the keys of a dict

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** A `dict[str, Line]` of 0.2.0 could not be read after the upgrade. The error pointed to a command that renamed nothing.

**Cause.** A path passed only through lists.

**Fix.** A `*` in a path stands for each member of an object.

**Test.** `TestARenameReachesBelowAnyKeyAndPassesOverOnlyWhatCannotBeWritten`.

**The attempt to break it,** by a model that had not written it. Renamed below keys with dots and stars, through lists, and beside scalars, a 20-digit number and a conflict. All was right.
