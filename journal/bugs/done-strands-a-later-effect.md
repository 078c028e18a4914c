# done-strands-a-later-effect: a `done` with no result parked the mail that quotes it

**Fixed.** Found at 0693ddee by a model that used the console in Chromium as an operator would.

**How it showed.** A booking was refused, and a mail quoted its result. The operator marked the booking as done, with an empty result. The mail was parked with a raw placeholder, and nothing could supply the result any more.

**Cause.** `Resolve` took any result, though the effect lists the parts that later effects quote.

**Fix.** The gateway refuses a `done` that lacks one of those parts, and names it (`apiserver/quoted.go`). So the command and the API refuse it too. An effect's quoted parts never change, so the gateway can check them, and the log needs no new rule.

**Test.** `TestDoneNeedsWhatALaterEffectQuotes`.

**Cost.** One more question to the leader for each `done`. What an undo quotes is not checked, since the undo may never be needed.

**The attempt to break it.** A tester gave `{"tracking": null}`. That was taken, and the mail was parked as before. A null is now refused too, in the same test.
