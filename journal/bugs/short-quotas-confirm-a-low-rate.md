# short-quotas-confirm-a-low-rate: a learned rate stays low for minutes after its cause

**Fixed.** Found by a developer, as a test that failed 2 times in 300.

**How it showed.** Four quotas of 10 s cut a key's 3 requests a second to 0.11. A minute after the last, it still had 0.5.

**Cause.** Cuts that agree confirm a rate, which then rises more slowly. Three cuts agreed, though the service had taken only one request before each.

**Fix.** From level 5, a cut confirms nothing unless the service has taken as many requests as it took 429s to cause that cut.

**Test.** `TestALowRateIsBackAMinuteAfterShortQuotas`, unchanged, and `TestCutsAfterOneRequestConfirmNoRate`.

**Cost.** A service that takes under three requests between cuts is asked to take more a little sooner.

**The attempt to break it,** by a model that had not written it. Four spells of 429s of 10 s, 1 s apart, at rate 3. The rate was back within 20 s and nothing was parked. No probe fell in a gap, so this was in effect one long quota.
