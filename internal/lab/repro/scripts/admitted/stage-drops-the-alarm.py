"""A workflow charges, books a carrier with may_refuse, and submits a stage
after EFFECTS that never looks at tx.woke. The carrier refuses.
The stage commits, the charge stands with no booking, and nothing is parked or failed.
--control: there is no stage, so the refusal is parked."""

import _lab
import _shop

CONFIG = """
[tools.book_late]
service = "carrier"
may_refuse = true
schema.additionalProperties = true
resources = ["truck/{key}"]
request.path = "/book"
"""


def story(lab):
    import sluice

    web = _shop.Services()
    lab.configure(CONFIG + web.config)
    gateway = _lab.Cluster(lab).gateway()
    app = sluice.App(gateway.address)

    @app.workflow
    def archive(tx: sluice.Tx) -> str:
        return "archived"

    @app.workflow
    def ship(tx: sluice.Tx) -> None:
        tx.call("charge", {"key": "ann"})
        tx.call("book_late", {"key": "o1", "refuse": True})
        if not lab.control:
            archive.options(id="archive", after=sluice.EFFECTS).submit(tx)

    app.start()
    ship.start().result()

    def stage():
        return "absent" if lab.control else app.status("archive").state

    def told():
        return gateway.parked() or stage() in ("PARKED", "FAILED")

    assert _lab.until(lambda: told() or stage() == "COMMITTED", 90), stage()
    return (
        bool(_lab.until(told, 5)),
        "a refusal that no code has read is parked, or its stage is",
        f"{web.charges()} charge, bookings {web.made('book')}, the stage is {stage()}, parked {_shop.brief(gateway.parked())}",
    )


_lab.main(story)
