# late-copy-of-a-call-loses-an-update: a delayed copy of a read replaces what its caller was told

**Fixed.**

## Who found it, and how it showed

A model that tested the clients from outside. A numbered read over HTTP was held up in a proxy. Its second copy was told 10, and a rival added 40. The first copy then arrived, and was told 50. The caller put 11, and committed.

## Cause

A copy replaced its call, with what that had been told. An SDK repeats its answers' tags, but a unary caller sends none, so the commit validated the last copy's answer.

## Fix

A call keeps its earlier copies' tags, and a run in which two differ is repaired. That also covers a copy that fails after the first succeeded, which would have dropped a change that its caller counted on, and the reverse.
To give a copy the first answer again would need every answer to be kept until the commit, where a tag takes eight bytes.

## Test

`TestARunIsRepairedIfTwoCopiesOfACallGotDifferentAnswers`.

## What it cost

A caller that repeats a failed call at the same index, and then succeeds, gets one repair. At the next index it gets none.

**The attempt to break it,** by a model that had not written it. Sent a read, and a refused read, again over HTTP after a rival's change. The copies got the first answer and the commit was repaired, so two differing copies were not reached.
