# one-401-leaves-no-next-token: one endpoint still stops its service, once the last token expires

**Fixed.** Found by a model that tested the fixes of delivery from outside.

One effect always gets a 401. Its renewals use up the provider's quota of five tokens in 20 s. Each is good for 25 s.
A booking that commits after 55 s is not sent, and nothing is parked. Without the 401, two tokens are used and it is sent. That breaks D5 and D11d.
341ee262 has it too.

**Cause.** [one-401-spends-the-token-quota](one-401-spends-the-token-quota.md) keeps the last token in use, but `Token` in `access/bearer.go` still renews for each 401, in the end once a minute on each gateway.

**Fix.** `access/rejections.go` remembers each request and endpoint whose 401 a new token has not mended. Its 401 renews a token only after 30 s, or a quarter of the time for which it has been rejected. Another request's 401 still does so at once.
Never to renew would leave a service stopped after its provider had mended a wrong scope.
A 401 that has not been repeated for five minutes is forgotten. Our first version kept it, so hours later a revoked token was not renewed at once.

**Test.** `TestA401ThatNoTokenMendsLeavesTheQuotaToOthers`, `TestAnOld401DoesNotDelayTheRenewalOfARevokedToken`, and the script `one_401_leaves_no_next_token.py`.

**Cost.** A service that has rejected every token recovers that much later. Such a request still uses about 35 tokens in its first day, on each gateway.
