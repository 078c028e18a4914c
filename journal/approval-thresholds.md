# Approval above an amount, by somebody who is no operator

In a trial as a new user, "a refund above 500.00 needs a yes" took the same function declared twice, and an `if` in the workflow. So the worker chose whether to ask, and a model with both tools could choose too. The approver needed an operator's token, which is as good as a shell.

| the condition | verdict |
| --- | --- |
| a lambda in the worker | it cannot be enforced, and approval exists so that a worker has no say |
| an expression language in the file | a library and a manual, for what the trial needed in one comparison |
| a JSON Schema that the arguments must fit to pass | money is often a string, which a schema cannot compare. It sees one call at a time |
| **an amount for an argument** | chosen |

It lists what may pass. An amount passes only if it is a plain decimal, as a number or a string, under just that name. A placeholder, a default that the function would fill in, or a second member that differs only in case, needs a yes.
A run's calls of the tool count together and without their signs, or two refunds of 400 would pass. **Two workflows of 400 do pass:** the limit is for one workflow.

A tool whose hold needs approval always asks, since the hold's arguments are not among the calls that are added up.

The role `approver` has two methods, `ListApprovals` and `Judge`. The SDKs' `Approver` holds no lease, so it needs no stream.

**The attempt to break it,** by a reader who had not written it, was by reading only, and found nothing. It covered leading zeros, exponents, escapes, repeated names, placeholders as amounts, holds, and the approver's two methods.
