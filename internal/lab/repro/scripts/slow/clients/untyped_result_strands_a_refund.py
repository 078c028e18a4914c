"""deploy_empties_a_charges_result.py, with a TypeScript function that has no `returns`.

Its release is admitted, so the refund stays owed and the other order does not commit. An empty id breaks the script.
--control deploys a release that keeps the member's name.
"""

import runpy
import sys

sys.argv.append("--untyped")
runpy.run_module("deploy_empties_a_charges_result")
