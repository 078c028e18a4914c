"""One worker runs 40 submitted workflows a second, and each thinks for 6 s. Then the round trip between the replicas grows, and stays so."""

import asyncio
import time

from processes import later

RATE, THINKS = 40, 6


def story(lab, round_trip, gateways):
    import sluice

    lab.start(peer_links=True, gateways=gateways)
    app = lab.app(workflow_slots=5000)

    @app.workflow
    async def agent(tx: sluice.AsyncTx) -> None:
        await asyncio.sleep(THINKS)

    def submit():
        began = time.time()
        for n in range(1 << 30):
            later(lambda n: lab.ask("Submit", workflow=f"agent/{n}", name="agent", input={}), n)
            time.sleep(max(0, began + n / RATE - time.time()))

    def measure(seconds):
        before, began = lab.ask("GetStatus")["committed"], time.time()
        time.sleep(seconds)
        status = lab.ask("GetStatus")
        rate = (status["committed"] - before) / (time.time() - began)
        lab.say(
            f"{rate:.0f} commits a second. {status.get('running_submissions')} of {status['submissions']} submissions run. "
            f"The rest wait for {status.get('submissions_wait_for')}"
        )
        return rate, status

    app.start(), later(submit), time.sleep(THINKS + 2)
    assert measure(8)[0] > RATE * 0.8, "the cluster was slow from the start"
    for link in lab.peer_links:
        link.delay = round_trip / 2
    lab.say("the round trip has grown")
    measure(20), measure(20), measure(20)
    rate, status = measure(25)
    return (
        rate > RATE * 0.7,
        f"about {RATE} commits a second, since nothing is busy",
        f"{rate:.0f} a second after 85 s, with {status.get('running_submissions')} running and {status['submissions']} submitted",
    )
