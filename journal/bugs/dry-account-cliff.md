# dry-account-cliff: debits fail while the last funds pass between workflows that abort

**Open.** No answer is wrong. Found by a model that searched random workloads for [cliffs](../cliffs.md).

**How it showed.** Fifty workflows a second spent from a budget of 200, and nine in ten aborted. In two runs on the fake clock, 851 of 1,896 and 770 of 1,866 failed. Bystanders had a p99 of 57 ms.

**Cause.** A ledger takes a debit at the call, and the workflow holds those funds until it ends. Another debit cannot be told yes, since the ledger refuses it, nor no, since the committed balance covers it.

**Why no order of waiting helps.** With funds F, debits of size d and workflows that live for a time T, at most F / (d T) debits can be answered in a unit of time until the funds are spent. Aborts spend nothing. So any higher rate builds a backlog, for as long as the holders abort.

**What was tried.** To make the debit at the seal removed the cliff in most workloads. It [was reverted](../cliffs.md#not-fixed-the-last-funds-of-an-account), since a reversible call's yes must be the ledger's own. Nothing new was built since.
A budget that is kept as a record with a bounded add has no such limit.

**Test.** `TestTheLastFundsOfAnAccountBuildNoBacklog`, which CI expects to fail.
