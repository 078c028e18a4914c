# renamed-cluster-forgets-lost-commits: a backup that is restored under a new name forgets what its databases must have

**Fixed.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** A backup and an older dump were restored at another site, as `prod-dr`, and the operator applied the same file, as Sluice advised. Five commits that the dump lacked were not parked, and 11 of 6 pallets were sold.

**Cause.** The orderer took any new name for a staging copy, and cleared the tail, the floors and the bars.

**Fix.** From level 7 a name clears nothing. Lanes go by the cluster's identity, which a restore keeps, so the replay works as under the old name. To forget only where a `url` has changed was weighed: a new site has new addresses too, and its database may still await its dump, so neither the address nor the id tells it from staging.

**Test.** `TestARestoreOfSluiceHidesNoLossOfADatabase`, whose case "another name" used to demand the forgetting.

**Cost.** A staging copy whose database lacks production's commits must replay them, or give the service a new name.

**The attempt to break it** made staging copies under new names, as the manual said. A fresh schema worked, and so did a dump from after the backup. An older dump is known by its id under any name, so what it lacked was parked as lost. The manual now says to take the dump last. `make same-rules SEEDS=1` found no difference in 358 logs.
