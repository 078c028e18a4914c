# A console that does not mislead

The console of 7b7186fe was tried as an operator would use it, in Chromium at 1280 by 800. It had 18 faults, of six kinds.

| kind | how it showed | rule |
| --- | --- | --- |
| dialogs were shared | With an argument of 20,000 characters the dialog opened at its bottom, where Approve and Deny looked the same. With two replicas paused, one workflow committed after Cancel, and its answer closed another's dialog | Each decision makes its own dialog. Only the effects scroll, the button has the verb, and nothing can be pressed while the request is out |
| the page moved | At 3 workflows a second, 6 clicks of 10 opened another row. A cell that was replaced each second lost its focus and its scroll | Nothing is drawn within 1.5 s of a move of the pointer, and only nodes that differ are changed |
| an attempt stood for its submission | A delayed, paused or parked submission was "not in the log" or "aborted", so it might be submitted again | The panel asks for the submission, and that comes first |
| text was cut | An id of 65 characters left columns of six | Text wraps, and is never cut. Every value passes one function that spells out hidden characters |
| lists ended | The 101st parked effect had no buttons | One pager serves three lists |
| failures were quiet | A stopped cluster kept its green leader. A token with curly quotation marks hid the form for good | The notice stays in view, and the page turns grey. The form checks a token |

To freeze a table for as long as the pointer is over it was considered. A pointer that was left there would then hide all news.
A test of the dialog showed that a long first effect pushes the later ones out of view, so it now starts with the names of all the calls.

## What is left

These need more from the API.

- A workflow's panel does not say which of its effects are still owed, and a parked effect has no time.
- A search for failed workflows by tool misses a submission that has failed, since its final outcome has no tools.
- The list of finished workflows has no mark or filter for repairs.
- A delivery shows its placeholders, and not what was sent.
- The timeline has no event for a commit that the log makes alone after a yes. The panel's heading has it.

Nobody but the author has yet tried the new console.
