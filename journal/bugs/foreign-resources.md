# foreign-resources

## How it showed

It was found by reading. A token that may offer a function could give it any resources, and a parked call of that function then held up others' work on them.

## Cause

A token had patterns for tools and for functions, and none for resources.

## Fix

`sluice token --resources` lists the first segments that the token's functions may name, and a declaration with any other is refused. To remove a pattern narrows the token.
A token without the option may name any resource, as before: programs share resources on purpose, and only the operator knows which may.

## Tests

`TestATokenDeclaresOnlyWhatIsItsOwn`.

## Cost

A gateway of the previous release cannot read a tokens file that uses the option.

## The attempt to break it

The fix was read, also for a first segment with a hole and for a token that is narrowed. Nothing was found. Its test was seen to fail without the check.
Thirteen odd templates were run later, with dots, empty segments, escapes and holes, and with `../` in an argument. Each was refused, or stayed under an allowed first segment.

## Who found it

A developer found it, while fixing or attacking related code.
