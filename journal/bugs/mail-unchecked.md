# mail-unchecked: a mail that can never be made commits

## How it showed

A tester of the clients found it. A subject had `{@key}` and an argument with a line break, or a text had `{@key}` and a missing argument, or one recipient was a placeholder and another was no address. The workflow committed, and Sluice then refused the mail and parked it.

## Cause

The check at the call passed over a whole template that had any value still to come, and over a whole list of addresses that had one placeholder.

## Fix

The check renders the mail with a stand-in as long as the longest key, and passes over only the addresses that have a placeholder. A template with `{@hold}` is checked once the hold has answered, or refused at once if the tool has no hold.

## Tests

`TestAMailThatCannotBeMadeIsRefusedAtTheCall` in internal/catalog. Nobody else has yet tried to break the fix.

## Cost

A subject or an address with `{@key}` is refused about 25 bytes before its real limit.

## The attempt to break it

A tester only read the change, and did not try it on a running cluster. That found nothing.
