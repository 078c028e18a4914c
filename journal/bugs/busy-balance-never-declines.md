# busy-balance-never-declines: a decline on a busy balance was repaired without end

## How it showed

A tester of recent fixes found it. A function read a balance, read a record, and raised, while another program paid into the account 20 times a second.
It ran 718 times in 40 s and had not ended. Other workflows' writes to that record and that account waited all the while.

## Cause

Under the rule of commit af53f2b0 the gateway loaded the balance again after every run, and the log no longer accepted a repair's values if an entry from outside had shown since.
So each run was stale. No limit counted those repairs, and each renewed the attempt's claims.

## Fix

That commit was undone. The tester's function ends with its own error after one run, or after two if it makes a debit in the record's place.

## Tests

`TestADeclineOnABusyBalanceEnds`, in `internal/gateway`.

## Cost

[decline-on-one-outside-read](decline-on-one-outside-read.md), which that commit had fixed, is open again.
