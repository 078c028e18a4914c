# replaced-token-file-is-not-used: the first request after a lull has the old token

**Fixed.**

## Who found it, and how it showed

A model that tested the connectors from outside. A service that answers an old token with a 200 refused the effect, which was parked.

## Cause

The file was read again only in the background, after the token had been handed out.

## Fix

A token has a time from which it is overdue, and a request then waits for its renewal.

## Tests

`TestTheFirstRequestAfterALullHasTheFilesNewToken`.

## What it cost

Requests wait for one read of the file each second.
