# roots-backup-advises-a-recovery: a backup under another account was told that the cluster had no leader

**Fixed** before any release. Found by a model that tried to break [the check of accounts](local-user-starts-a-command.md).

**How it showed.** Three healthy replicas ran on loopback under an unprivileged account, with no certificates. Root's `sluice backup` waited 5 s, said that no leader answers, and pointed to `sluice recover`.

**Cause.** Only the backup's link to the leader asked whose the port was, and that link retries in silence.

**Fix.** The first connection asks too, and so does the one that copies. The command fails at once, and names the rule of one account.

**Test.** `TestABackupTakesNothingFromAnotherAccountsReplica`.

**Cost.** None. `sluice backup` has no `--insecure`, so on loopback it needs the replicas' account or `--certs` even if they have that flag.
