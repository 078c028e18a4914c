# console-misleads-an-approver: four smaller faults of the console

**Fixed.** Found at 0693ddee by a model that used the console in Chromium as an operator would.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With over 20 requests waiting, a yes was spoiled, and the new request was missed | the page looked for it only among its own rows | it reads on through the later requests | `TestTheConsoleFindsARepeatedRequestOnALaterPage` |
| Under an approver's token the page stayed grey, with seven errors and a sign-in | every panel took a refusal for trouble | a token that may read the approvals and not the status gets only that panel. The guide now says that such a token reads no outcome | `TestTheConsoleShowsAnApproverOnlyTheApprovals` |
| 500.10 was shown as 500.1, and 0.00000050 as 5e-7 | a number kept its text only if a double would round it | it also keeps it if a double would respell it | `TestTheConsoleSaysThatAYesWasLate` |
| A workflow that waited for a slot "needs a worker" | the sentence named one of two causes | it names both | `TestTheConsoleShowsAndSteersASubmissionInEachState` |

They cost nothing. [The open reports](../open-reports.md#in-the-console) have the faults of layout and wording that are left.
