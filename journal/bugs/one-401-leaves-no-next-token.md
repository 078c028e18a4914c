# one-401-leaves-no-next-token: one endpoint still stops its service, once the last token expires

**Open.** Found by a model that tested the fixes of delivery from outside.

One effect always gets a 401. Its renewals use up the provider's quota of five tokens in 20 s. Each is good for 25 s.
A booking that commits after 55 s is not sent, and nothing is parked. Without the 401, two tokens are used and it is sent. That breaks D5 and D11d.
341ee262 has it too.

**Cause.** [one-401-spends-the-token-quota](one-401-spends-the-token-quota.md) keeps the last token in use, but `Token` in `access/bearer.go` still renews for each 401, in the end once a minute on each gateway.

**Proposed rule.** A request that has drawn a 401 with a new token causes no more renewals. Another request's 401 still does.
