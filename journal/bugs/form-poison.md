# form-poison

## How it showed

64 KiB of arguments for a tool with `encoding = "form"` committed. Each gateway that tried to deliver the effect then ran out of memory, one after another.

## Cause

A form repeats a member's name for each value within it, and nothing checked the size of the result.

## Fix

The size is worked out without building the form. A call is refused if a value would take over 1 MiB and over eight times its JSON. Values from placeholders and results are checked in the same place.
The driver does not build a form of over 32 MiB, so such an effect that was committed earlier is parked.

## Tests

`TestHostileArgumentsOfAFormDoNotExhaustEveryGateway` and `TestAFormIsBoundedAtTheCall`.

## Cost

A call with such a form is refused. It can use shorter names, or several calls.

## The attempt to break it

The fix was read, and `TestAFormIsBoundedAtTheCall` was seen to fail without it. The same arguments were then run against a schema that refuses them, and multiplied the error instead, which is [many-faults](many-faults.md).
Long lists, odd names and odd numbers were run later, and no form was larger than it had been reckoned (`TestAFormIsNoLargerThanItWasReckoned`). Values that are nested too deep are refused before their size is reckoned.

## Who found it

A reviewer of security found it at 1ecd375.
