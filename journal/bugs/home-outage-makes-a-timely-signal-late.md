# home-outage-makes-a-timely-signal-late: a delivered order was refunded

**Fixed.** A model that tested submissions and stages from outside found it.

## How it showed

A signal waited for its id's home, while the orderer let the stage time out.

## Cause

Every signal needed a lookup.

## Fix

A stage that is there has not ended, so its signal needs none. The tester had proposed to stop the timeout, but the orderer cannot know that a signal waits. [The design](../one-check-of-an-id.md) has the options.

## Test

The script `signal_waits_for_no_home`.

## Cost

None. A signal that comes before its stage still waits for the home.

**The attempt to break it,** by a model that had not written it. Its script passes, and under faults with two homes about 900 stages each saw their accepted signal.
