# alias-default-breaks-the-other-reader: Python added a null that TypeScript could not read

## How it showed

A tester of recent fixes found it. TypeScript stored an order without its optional `giftNote`. Python changed another field and added `"giftNote": null`, which TypeScript's schema refused.

## Cause

The fix of [aliased-record-splits-in-two](aliased-record-splits-in-two.md) writes the fields that a record lacked under their aliases.

## Fix

A model's or a dataclass's field that is None, and has that default, gets no member under its alias. A null is still written if every object of that class in the record had the member, or if one had a null.

## Tests

`test_an_absent_member_gets_no_null_under_its_alias` in sdk/python/tests/test_shared_records.py.

## Cost

To assign None to such an absent member writes nothing. Any other default is still written, which is [set-rewrites-an-untouched-member](set-rewrites-an-untouched-member.md).

## The attempt to break it

A tester attacked the fix. The finder's script passes. A tester cleared, appended, removed and reversed items with and without an optional member, and cleared a renamed field. Absent members stayed absent, and each value read back rightly. The fix is better than its bug.
