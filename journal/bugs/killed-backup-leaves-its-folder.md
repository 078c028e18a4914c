# killed-backup-leaves-its-folder: `backup --keep` never removed a `.partial-*` folder

**Fixed.** A reader found it. A job that was killed left its folder, and pruning knew only dated names, so the disk filled.
Pruning now also removes such a folder once nothing in it has been written for an hour. It renames the folder first, so a job that was only paused fails and publishes nothing.

The test is `TestOnlyAPartialBackupThatNobodyWritesIsDeleted`.
