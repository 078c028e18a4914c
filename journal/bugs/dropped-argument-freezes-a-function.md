# dropped-argument-freezes-a-function: a rolled-back worker keeps the newer release's `repeat`

**Open.** Found at b9791818 by a model that tested the clients and connectors from outside.

**How it showed.** Release 2 adds an optional argument. Release 3 lacks it, and also takes away `repeat=True`. The cluster keeps release 2's whole declaration, so a repeated charge commits twice.

**Cause.** `catalog/added.go` discards all of the worker's declaration for the stored one.

**A fix to try.** Take only the schema and the added arguments from the stored one.

**Test.** The slow story `slow/clients/dropped_argument_freezes_a_function.py`.
