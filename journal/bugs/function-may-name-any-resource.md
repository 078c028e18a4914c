# function-may-name-any-resource: one token's function can hold up every other token's work

**Open.** Found by a model that read the documents.

**How it showed.** A token with `--offers` and no `--resources` declared a function on `order/{id}`.

**Cause,** by reading. `Caller.resources` takes no list for `*`.

**What is left to try.** No fix has been tried. `--offers` could demand `--resources`. Stored files of tokens must still load.

**Test.** The script `connectors/function_may_name_any_resource.py`, which CI expects to fail.
