# A paused relay could send under an old key after an operator had settled the effect

## How it showed

By reading, and then in a test. Relay A is paused with a keyed job. Relay B is refused by a service that does not remember refusals, and parks the effect in doubt. An operator finds that it has not
happened, and retries it under a new key or gives it up. A wakes and sends under the old key, so the effect happens twice, or after all.

## Cause

A keyed request was sent without asking the log, on the ground that the key makes copies harmless. That holds only while all copies have one key. The same was true of the request to a store that decides.

## Fix

Once a job is older than a relay's lease, and so may have gone to another relay, each request is logged first, as those without a key always are. Its deadline is fixed before the log has answered, so a
relay that is paused after the answer sends nothing. An operator who resolves within the service's `timeout` of that last send can still be overtaken by it, as by any request that is on its way.

## Tests

`TestARelayThatWakesDoesNotSendUnderAnOldKey`.

## Cost

One entry in the log for each request of a keyed job that is older than `relay_lease`. Such a retry waits while the log has no leader. First requests, and prompt retries, cost nothing more.

## The attempt to break it

`TestARelayThatWakesDoesNotSendUnderAnOldKey` failed with the question to the log taken out. A pause before and after that question was only read. Nothing was found.

## Who found it

A developer found it, while fixing or attacking related code.
