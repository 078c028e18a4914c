"""A test's workflow commits a faked booking, whose fake takes 0.2 s, and then a mail
that nobody has faked. The test ends. The control settles first."""

import os
import time

from _rig import main
from ports import free_port


def test(rig):
    import sluice
    from sluice.testing import Cluster, ClusterError

    os.environ["SLUICE_BINARY"], app = rig.binary, sluice.App()
    tool = '[tools.%s]\nservice = "mail"\nresources = []\nnever_refuses = true\nschema.additionalProperties = true\nrequest = { from = "a@example.com", to = "b@example.com", subject = "s", text = "t" }\n'
    config = (
        f'[services.mail]\ndriver = "smtp"\nurl = "smtp://127.0.0.1:{free_port()}"\ndedupe = "none"\n'
        + tool % "book"
        + tool % "mail"
    )
    try:
        with Cluster(app, config=rig.write("test.toml", config)) as cluster:
            cluster.fake("book", lambda: time.sleep(0.2))
            app.run(lambda tx: [tx.call("book", {}), tx.call("mail", {})])
            if rig.control:
                cluster.settle()
    except ClusterError as error:
        return "neither faked mail" in str(error), "the test to fail", error
    return False, "the test to fail", "a pass"


main(test)
