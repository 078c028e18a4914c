# A lane stalled if it could not have spare sessions

## How it showed

- A full pooler does not refuse a session, but lets it wait. A follower then waited for the service's whole time-out, and its lane with it, beside an idle session. The next follower did the same.
- A participant's server had no session to spare. After a batch that had no participant, every joint intent was busy, though the lane had an idle session there.

## Cause

A follower opened its sessions as patiently as a batch that is alone. And a participant's session belonged to one of the coordinator's, which might not be taken again.

## Fix

A follower gives up its new session half a second after the batch ahead has ended, and for a minute no follower opens one in that database. A batch that lacks a participant's session takes an idle one's.

## Tests

Three cases of `TestALine`, which follow "a lane goes on in one session if the server has no more".

## Cost

Behind a pooler that stays full, a busy lane still pauses for half a second in each minute.
