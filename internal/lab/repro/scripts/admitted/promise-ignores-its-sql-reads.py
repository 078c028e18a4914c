"""As promise-ignores-its-read-rows, but the workflow reads the account with a SQL tool."""

import _closing
import _lab

_lab.main(lambda lab: _closing.story(lab, by_sql=True))
