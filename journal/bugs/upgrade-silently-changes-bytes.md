# upgrade-silently-changes-bytes: bytes that 0.2.0 stored are read as others

**Fixed.** Found by a model that tested the operator's tools from outside.

## How it showed

Under 0.2.0, Python stored a hexadecimal digest as `bytes`, in a record and in a delayed workflow's input. After the upgrade both were decoded as base64, and the workflow committed.

## Cause

0.3.0 changed the encoding from text to base64 without a mark.

## Fix

A lease says whether its cluster has ever been at level 3, which the log already knew. On such a cluster Python refuses to give code a record or a submitted input whose type has `bytes`, until the app says `bytes_are_base64=True`. The error says to declare the old text as `str` first. A submitted workflow is parked before it runs.

## Rejected

- To tell the encodings apart by their text. `PAID` is valid in both.
- To mark new values. 0.3.0 has stored unmarked base64 already, and Go and TypeScript write the same.

## Cost

An app with `bytes` on a cluster that came from 0.2.0 needs the setting, even if it stored none then. A collection that was copied from 0.2.0 into a new cluster is not noticed. Nor are the arguments of an owed call, which a raised `version` protects.

## Tests

`test_stored_bytes_are_read_only_if_they_cannot_be_text` in sdk/python/tests/test_upgrade.py, and the script of this name, which upgrades a real cluster.

**The attempt to break it,** by a model that had not written it. Looked only for needless refusals: fifteen new apps read bytes at once on a new cluster, and none was refused.
