"""After `config apply` raises outcome_memory, an id that was still remembered is
forgotten by the old setting, and commits again (D2, D3, D61).

--control raises it before the first commit.
"""

import time

from _lab import Cluster, Stub, commit, main
from launch import CONTROL


def story():
    s = Stub()

    def text(memory):
        return (
            f'[runtime]\ntimeout="5s"\nmax_timeout="5s"\noutcome_memory="{memory}"\n[services.s]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\n'
            '[tools.pay]\nservice="s"\nnever_refuses=true\nschema.additionalProperties=true\nresources=[]\nrequest.path="/pay"\n'
        )

    c = Cluster(text("12s"))
    if CONTROL:
        c.apply(text("24h"))
    commit(c, "w", ("pay", {}))
    c.apply(text("24h"))
    assert c.post("GetOutcome", workflow="w")["state"] == "COMMITTED"
    time.sleep(14)
    commit(c, "w", ("pay", {}))
    time.sleep(1)
    return len(s.applied) == 1, "1 payment, since the id is 15 s old and outcome_memory is 24h", len(s.applied)


main(story)
