# old-workers-stage-drops-the-alarm: a stage on a worker of 0.3.0 commits without reading its refusal

**Open.** It is what remains of [old-worker-refunds-twice](old-worker-refunds-twice.md), which a model found that was asked to break the fixes of ids and stages.

**How it shows.** A booking is refused and given up. Its stage only archives, and commits, as it did under 0.3.0. Nothing is parked.

**Cause.** That SDK sends the same commit whether or not its stage has read.

**What was tried.** To park all such stages made an operator refund twice, and was undone. To grant them only to newer workers would stop the sound stages of a program that has none, and was not built.

**Why no fix is possible.** Take two stages under that SDK. One reads the refusal, finds it harmless, and archives. The other only archives. The refusal comes with the assignment, and reading it sends nothing, so the cluster gets the same bytes from both. The first follows the documents of 0.3.0 and must commit. So the second commits too, until its worker is upgraded.
Waiting brings no more bytes. To park both before they run, or to keep both for a newer worker, withholds the first one's work: the stage of old-worker-refunds-twice would then leave a refused booking unrefunded until somebody acted, which its script forbids.

**Test.** The script `stages/old_workers_stage_drops_the_alarm.py`, which CI expects to fail.
