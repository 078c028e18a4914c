# late-yes-looks-like-a-success: the console hid that a request had expired

**Fixed.** Found at 0693ddee by a model that used the console in Chromium as an operator would.

**How it showed.** The operator opened Approve, the request expired, and they confirmed. The dialog closed, though the workflow had been undone and parked. A later Retry then sent the irreversible call with no new request, and its dialog did not say so.

**Cause.** `approvals.js` ignored `late` in the answer to `Judge`.

**Fix.** The dialog stays open, and says what the command says: the request had expired, and the yes is kept for a retry with the same effects. The dialog of Retry says that such a yes counts.

**Test.** `TestTheConsoleSaysThatAYesWasLate`. It gives the page that answer itself, since a real yes is late only for a bounded time.

**Cost.** None. The list of answers still shows a late yes like any other.
