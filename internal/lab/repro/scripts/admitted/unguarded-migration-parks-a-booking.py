"""As migration-parks-a-booked-workflow, in a database whose owner is no superuser, and so can make no event trigger."""

import _lab
import _migration

_lab.main(lambda lab: _migration.story(lab, superuser=False))
