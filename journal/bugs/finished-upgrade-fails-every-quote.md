# finished-upgrade-fails-every-quote: `upgrade finish` stopped each workflow that quoted a result

**Fixed.** Found by a model that followed the changelog on a loaded cluster of 0.4.0.

**How it showed.** A worker of 0.4.0 mailed the result of a function that had a return type, as the changelog asked. `upgrade finish` succeeded, and from then on every such mail failed. The level cannot be lowered.

**Cause.** That SDK sends no result's schema. And no file says what workflows quote, so the finish could check none of it.

**Fix.** At level 5 a gateway logs each unpromised quote, and remembers it for ten minutes. The finish waits for those of its own gateway that the present configuration still does not promise. The changelog asks for the new SDK.

**Test.** `TestAnUpgradeWaitsForAQuoteThatWouldFailAfterIt`.

**What is left.** A quote that is rare, or that only other gateways see, is only in the logs. To gather those through the log would have changed what replicas store at level 5.
