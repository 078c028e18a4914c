# standby-behind-a-moved-name-is-not-awaited: a listed standby is not waited for, and a failover loses a sale

**Fixed.** Found by a model that tried to break the fixes of lost commits.

A `url` lists a writer's and a reader's address. After a failover both lead to the promoted server for a while. Then the reader's leads to the new standby, and commits do not wait for it. The next failover loses a confirmed, mailed sale with `accept_lost_commits` off. The loss is named.
If an address that was seen as a standby leads to the primary instead, commits hang, and `awaitStandbys` inserts and deletes its row without end: about 18,000 transactions in 35 s, seen once.

**Cause.** `tendHost` in `pgdriver/standbys.go` stops asking a host once it has been the present primary (`noted`). `awaitStandbys` skips a host that has a row "primary at ..." and was not seen as a standby.

**Fix.** `tendHost` keeps asking an address that has led to the primary, and an address that leads there no longer counts as a standby's.
That first noticed a move only once the old connection had ended, which a change of DNS does not bring about. So each host is now dialled anew once a second.

**Test.** `TestAStandbyIsAwaitedOnceAnAddressHasMovedToIt`, and the script `databases/standby_behind_a_moved_name_is_not_awaited.py`.

**Cost.** Each gateway keeps polling the primary, as it does a standby. If a `url` lists several hosts, each gateway opens about one connection a second to each.

**The attempt to break it,** by a model that had not written it. The reader's address moved to and fro, and the gateway restarted while it led nowhere: commits waited. Broken by siblings: old-dump-exempts-a-standby, and the regression full-standby-stops-every-commit.
