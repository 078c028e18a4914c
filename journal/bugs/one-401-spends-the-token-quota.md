# one-401-spends-the-token-quota: one endpoint still takes a valid token from all others

**Fixed.** Found by a model that tried to break the fixes of delivery.

One effect always gets a 401, and its renewals use up the provider's quota of tokens. The latest token is good for an hour, but a booking at the same service is not sent in the script's 30 s, and nothing is parked.
[one-401-stops-the-service](one-401-stops-the-service.md) chose to send nothing after a failed renewal.
ae0300e5 has it too.

**Cause.** `isUsable` in `access/bearer.go` withholds a rejected token from every tool once its renewal has failed. By reading, an outage of the provider does the same.

**Fix.** A token is used until it expires or there is another. We first meant to withhold it from the tools that had drawn a 401, but one forbidden account would then stop all other calls of its tool.

**Test.** `TestOneRejectionLeavesTheOthersATokenThatCannotBeRenewed`, and the script `connectors/one_401_spends_the_token_quota.py`.

**Cost.** If a token is revoked while its provider is down, probes leave with it, as they do with a fixed token. Their keys start to age.

**The attempt to break it,** by a model that had not written it. Let the last token expire after the 401s had spent the quota. Another tool's effect is then not sent: one-401-leaves-no-next-token.
