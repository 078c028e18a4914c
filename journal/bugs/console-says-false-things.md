# console-says-false-things: the console froze with no notice, and misdescribed workflows

**Fixed.** A model that tried the console in Chromium found twelve such cases. No decision was lost or made twice.

| what it did | cause | fix |
| --- | --- | --- |
| froze while the mouse moved | nothing may move under a pointer | it still stands still, and says so after a second |
| said "Nothing is parked" on an emptied second page | the pager kept its place | it turns back |
| called a refunded charge "made" | the preview does not say whether a call stands now | it names both cases. `sluice approvals` still says only "made" |
| showed another workflow's failing service | it listed every service in trouble | only those to which this workflow owes something |
| let Enter open the next workflow's dialog | a refresh reused the focused button for another row | a button names its subject, and is replaced with it |
| closed a dialog in silence at a second Escape | a browser lets a page refuse only the first | the dialog opens again until it has its answer |
| did not say why a due submission waits | | it names the worker that is needed |
| could not show the id " sp ", and failed whole on a long one | it trimmed each id, and asked about any | it prefers an exact match, and checks the length |
| called a failed workflow "aborted", and a dropped call "held until the commit" | | the panel uses the list's words, and points to the deliveries |
| showed a reason backwards after U+202E | only some texts were escaped | the one function that makes text nodes escapes such controls |
| hid the buttons behind a long key | | the key wraps |
| said "approved by :Ann" | | it drops the empty owner, as elsewhere |

The filter for aborted workflows still lists a failed submission twice: once for its attempt's abort, and once for its failure. Both happened.

**Test.** `TestTheConsoleSaysNothingOfOneWorkflowThatIsAnothers`, and new steps in four older tests of the console. No test covers the two changes of wording, the filter of services or the wrapping.

**Cost.** None.
