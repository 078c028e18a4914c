# reconfigure-races-a-driver: a database's driver read a new relay before that was complete

**Fixed.** The race detector found it in CI.

**Cause.** `Reconfigure` showed the new relay to the drivers, and only then gave it the old one's state. A driver that asked meanwhile whether to wait for its standbys found no floors.

**Fix.** The drivers are told last.

**Test.** `TestARenamedDatabaseAnswersForItsEarlierCommits`, under the race detector.

**Cost.** None.
