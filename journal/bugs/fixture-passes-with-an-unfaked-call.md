# fixture-passes-with-an-unfaked-call: a test passes by a race

**Open.** Found by a model that tested the clients from outside.

**How it showed.** A test committed a held call that had no fake, and ended without `settle`. It passed or failed by chance.

**Cause,** by reading. The fixture kills its cluster with effects owed, and a missing fake is noticed only at delivery.

**What is left to try.** No fix has been tried. The exit could fail for any owed effect that is neither faked nor real.

**Test.** The script `connectors/fixture_passes_with_an_unfaked_call.py`, which CI expects to fail.
