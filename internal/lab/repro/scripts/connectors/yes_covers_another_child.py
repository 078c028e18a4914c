"""A workflow that needs approval submits a child whose id says whom it pays, as
docs/stages.md does with "delivery/{order}".
While the person is asked, the record that names the payee changes. The repair
submits another child, and commits on the old yes.
The control has the payee in the child's input too."""

import json

from _rig import main, spawn, until


def test(rig):
    import sluice

    rig.cluster("")
    app, paid = sluice.App(rig.gateway), []
    claims = app.records("claims", str)

    @app.irreversible(never_refuses=True, dedupe="none", resources=[], approval=600)
    def close(claim: str) -> None: ...

    @app.irreversible(never_refuses=True, dedupe="none", resources=[])
    def pay(payee: str) -> None:
        paid.append(payee)

    @app.workflow
    def payout(tx: sluice.Tx, note: str) -> None:
        pay(tx, tx.id.removeprefix("payout/"))

    def settle(tx):
        payee = claims.get(tx, "17")
        close(tx, "17")
        payout.options(id=f"payout/{payee}").submit(tx, payee if rig.control else "")

    def waiting():
        return json.loads(rig.command("approvals", "--json")).get("pending", [])

    app.start()
    app.run(lambda tx: claims.set(tx, "17", "ann"))
    spawn(lambda: app.run(settle, id="claim/17"))
    first = until(waiting, 20)[0]
    print(first["preview"])
    app.run(lambda tx: claims.set(tx, "17", "bob"))
    print(rig.command("approve", "claim/17", first["digest"]))

    def asked_again():
        return any(a["digest"] != first["digest"] for a in waiting())

    assert until(lambda: paid or asked_again(), 20)
    return (
        not paid,
        "a second request for approval once the child is payout/bob",
        f"paid: {paid}, asked again: {asked_again()}",
    )


main(test)
