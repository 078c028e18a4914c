# retry-for-parks-late: with a `retry_for` of 16 s, an effect is parked after 30

**No bug in the code.** A model that checked the promises from outside saw 27 to 30 s in four runs.

We first blamed the gateways, each of which has its own evidence that a service is up. But with three of them, and one other mail each second, a mail that drew 500s was last tried after 19 to 20 s, and was listed after 31.

**Cause.** A 500 may come from a proxy whose service is still at work. So the effect is listed only once its last request's `timeout` has passed, which is 10 s by default: see `relay/running.go`. To list it sooner would invite an operator to retry what may yet take effect.
Besides, one failure counts for at most a quarter of `retry_for`, so that an outage cannot use it up. With 500s that took 3 s each, the tries lasted 30 s. Neither shows beside the default of 30 minutes.

**Fix.** [The manual](../../docs/protocol/drivers.md#a-bad-effect-or-an-outage) now says both.
