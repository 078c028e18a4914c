# waiting-call-keeps-a-silent-trace: after an upgrade from 0.2.0, a workflow can never commit

**Fixed.** Found by a model that ran the outside check's trial `upgrade`, with the seed 664322 on a busy host.

**How it showed.** One workflow was parked, "because its call of swap has been undone", though `swap` had stated `undo_leaves_trace = false` before the upgrade was finished.
The trial's operator retries whatever is parked, and did so about 880 times. Each run made its reversible calls, and each was undone. The record was taken during one such run, which explains the five calls that were "never undone" and both wrong final values.

**Cause,** by the times in the services' record. The workflow made two calls on one resource at once, 2 s before the file stated the trace. The second waited in its gateway for the first, which waited 12 s in the log. The upgrade was finished meanwhile.
The second call was then logged by the rule of the new level, that silence means a trace, but with the tool as it had been bound under the silent file. A statement of `false` changes no terms, so nothing bound it anew. A later fault had it undone.

**Fix** (`gateway/run/level3_trace.go`). A call of a silent tool goes by the latest file, if the tool's terms are the same. A gateway that has heard of a newer file loads that first. The log's rules are unchanged.

**A wrong guess.** That the list of tools which `upgrade finish` logs had lacked `swap`. That would have parked many workflows.

**Test.** `TestACallThatWaitsThroughAnUpgradeGoesByWhatItsToolStatesSince` fails without the fix.

**Cost.** After a change of the configuration, a silent tool's call can wait for its gateway to load that.

**The trial's 1,105 deadlines** have another cause. The host ended 120 of the 200 workflows that began each second at about the first restart, and later under 90. That is [crowded-drains-only-by-deadlines](crowded-drains-only-by-deadlines.md).
