"""`sluice dev --config` gets Ctrl-C while a booking is out, and is started again. The same order is then run again.
In the control the carrier has refused before the Ctrl-C."""

import re
import signal
import time

from _lab import main
from processes import until


def story(lab, control):
    lab.start().start()
    lab.carrier.down = not control
    lab.submit(
        "first", ("reserve", {"sku": "p1"}), ("place_order", {"ref": "o", "customer": 1}), ("book", {"ref": "no"})
    )
    assert until(lambda: lab.carrier.asked, 20)
    time.sleep(2)
    before = len(lab.tail("sluice", 10**6))
    lab.stop("sluice", signal.SIGINT)
    lab.carrier.down = False
    lab.run("sluice", lab.binary, "dev", "--no-browser", "--config", "sluice.toml", "--listen", lab.gateway)
    assert until(lambda: lab.cli("status")[0], 30)
    import sluice

    (app := sluice.App(lab.gateway)).start()
    steps = [("reserve", {"sku": "p1"}), ("place_order", {"ref": "o", "customer": 1}), ("book", {"ref": "o"})]
    try:
        got = app.run(lambda tx: [tx.call(*step) for step in steps] and "committed", timeout=20, max_attempts=1).value
    except sluice.SluiceError as error:
        got = str(error)
    said = lab.tail("sluice", 10**6)[before:] + "".join(
        lab.cli(*words)[1] for words in (["status"], ["parked"], ["tools", "check", "sluice.toml"])
    )
    print(said)
    left = lab.sql("SELECT (SELECT count(*) FROM pg_prepared_xacts), held FROM stock WHERE sku = 'p1'")[0]
    return (
        got == "committed" or bool(re.search("prepared|promise", said + got)),
        "the order to commit, or some command to name what was left",
        f"{got}, with {left[0]} prepared transactions and {left[1]} held units",
    )


main(story)
