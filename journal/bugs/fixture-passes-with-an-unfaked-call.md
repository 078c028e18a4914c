# fixture-passes-with-an-unfaked-call: a test passes by a race

**Fixed.** Found by a model that tested the clients from outside.

**How it showed.** A test committed a held call that had no fake, and ended without `settle`. It passed or failed by chance.

**Cause.** The fixture killed its cluster with effects owed, and a missing fake was noticed only at delivery.

**Fix.** At its end, each SDK's fixture has the cluster refuse the owed effects that are neither faked nor real. To settle instead was rejected, since a test may rightly end while its fake hangs or asks for a retry.

**Test.** Python's and TypeScript's tests of an unfaked call that is still owed, and the script `connectors/fixture_passes_with_an_unfaked_call.py`.

**Cost.** One more query for each test. While any effect is parked, one that waits behind another is not judged, since it may never be sent.

**The attempt to break it,** by a model that had not written it. In Python a submitted workflow owed an unfaked function behind a slow fake, and the test failed. It passed when both were faked, and when the first fake refused.
