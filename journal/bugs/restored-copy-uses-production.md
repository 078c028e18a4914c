# restored-copy-uses-production: a staging copy takes production's stock

**Fixed,** for backups that this release takes.

## Who found it, and how it showed

A model that read the documents, and another that reproduced it. A backup was restored as `staging`, as the manual advised. Its first workflow took production's stock and mailed, and production's next workflow was parked, because its lane had been closed.

## Cause

A backup has the configuration, and nothing in it said whose that was.

## Fix

A backup names its cluster, and the restore stores that name beside the configuration's version. A gateway with another `--cluster` opens no driver for that version, and refuses every method but those that watch or configure.

| where the name is kept | why, or why not |
| --- | --- |
| in the log, from each gateway's Join | it would need level 5, so a backup from before `upgrade finish` would lack it |
| in the backup's first lines | 0.3.0 could not restore such a backup, which is the way back from an upgrade |
| **in the backup's last frame** | earlier releases ignore that frame's payload, and it has a checksum |

That frame also repeats the first lines. A model that tested the operator's tools had found that a changed date was accepted there, and a later date could let `resend` use expired keys.

A backup of 0.3.0 or earlier names no cluster, and nor does its state, so its copy cannot be told from its restore. To make every such restore inert would have stopped the documented recovery from a disaster.

## Tests

`TestACopyUnderAnotherNameTakesNoWorkUntilItHasAConfiguration` and `TestABackupWhoseDateHasChangedIsRefused`.

## What it cost

A restore that really renames a cluster needs one `config apply`.

**The attempt to break it,** by a model that had not written it. Restored a backup with an owed mail under another name, ran workflows, applied the same file and restarted a node. The copy sent nothing.

**Another attempt,** by another such model. On a copy with a schedule and a worker, ran upgrade finish, applied the same file and ran retry-all. It stayed inert, and sent nothing.
