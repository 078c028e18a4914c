# bad-search-is-tried-for-ever: a customer's bad search is tried for ever, and holds up her next order

**Fixed.** Found by a model that tried to break [the list of the data's faults](../what-is-a-refusal.md). 0693ddee did not have it.

**How it showed.** `to_tsquery('two words')` in a read, and a tag that was too long for a GIN index, used to be refusals. Now their submissions were started 81 and 116 times in 150 s, and never ended or were parked.
In a reversible statement the call kept its resource, so the same customer's next workflow waited as long.

**Cause.** PostgreSQL reports these as 42601 and 54000, which are also a broken statement's and a full server's codes. The list lacked the functions that tell them apart.

**Fix.** Both lists name the parsers of `tsquery`, `tsvector`, `jsonpath` and `ltree`, and the other kinds of index. The functions are those that PostgreSQL 15 and 18 reported for some 50 bad values.
A few stay unlisted, such as JSON that is nested too deeply, whose error a trigger that calls itself also gives.

**Test.** Four more cases of `TestOnlyTheDatasOwnFaultIsARefusal`, and one that keeps a statement's own 42601 off the list. The slow story `slow/record/bad_search_is_tried_for_ever.py`.

**Cost.** None.
