"""A token is made with --offers and without --resources. Its worker may declare a function on another team's orders,
and so hold those up. The control's token has --resources."""

import subprocess

from _rig import main

import sluice


def test(rig):
    limit = ["--resources", "report"] * rig.control
    issue = [rig.binary, "token", rig.path("tokens.toml"), "reports", "worker", "--offers", "report", *limit]
    token = subprocess.check_output(issue, text=True).strip()
    rig.cluster("[records.unused]\n", flags=["--tokens", rig.path("tokens.toml")])
    app = sluice.App(rig.gateway, token=token)

    @app.irreversible(resources=["order/{id}"], never_refuses=True)
    def report(id: str) -> None:
        pass

    try:
        app.start()
    except sluice.SluiceError as error:
        return "resource" in str(error), "a refusal of the resource", error
    return False, "a refusal of the resource", "the function was declared"


main(test)
