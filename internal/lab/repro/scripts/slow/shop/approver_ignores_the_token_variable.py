"""An Approver takes $SLUICE_GATEWAY and $SLUICE_CA as an App does. Does it take $SLUICE_TOKEN? The control passes the token."""

import os

from _lab import main
from ports import free_port
from processes import until


def story(lab, control):
    import sluice

    token = lab.cli("token", "tokens.toml", "finance", "approver", "--cluster", "lab")[1].split()[0]
    (lab.dir / "sluice.toml").touch()
    assert lab.cli("found", "--id", 1, "--data", "n1")[0]
    replicas = ",".join(f"{n}=127.0.0.1:{free_port()}" for n in (1, 2, 3))
    for n in (1, 2, 3):
        gateway = ["--config", "sluice.toml", "--tokens", "tokens.toml", "--listen", lab.gateway] if n == 1 else []
        lab.run(
            f"n{n}",
            lab.binary,
            "serve",
            "--cluster",
            "lab",
            "--id",
            n,
            "--data",
            f"n{n}",
            "--replicas",
            replicas,
            *gateway,
        )
    os.environ.update(SLUICE_GATEWAY=lab.gateway, SLUICE_TOKEN=token)
    assert until(lambda: lab.cli("approvals")[0], 40), lab.tail("n1")
    try:
        got = sluice.Approver(token=token if control else None).pending()
    except sluice.SluiceError as error:
        got = error
    return got == [], "an empty list, as `sluice approvals` gives with the same variables", got


main(story)
