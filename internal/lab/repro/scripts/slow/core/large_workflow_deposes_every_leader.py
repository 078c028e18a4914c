"""One workflow within the limits stops the whole cluster, if the links between the replicas have slowed to 10 Mbit/s.

The workflow writes 60 records of 64 KB. With --control twenty workflows write the same records, over the same links.
$MBIT sets another speed.
"""

import os
import time

import _lab
from processes import later

MBIT = float(os.environ.get("MBIT", 10))


def story(lab, control):
    lab.start(peer_links=True)
    for link in lab.peer_links:
        link.rate = MBIT * 1e6 / 8
    app = lab.app()
    pages, ended = app.records("pages", str), []
    app.start()

    def save(tx, numbers):
        for i in numbers:
            pages.set(tx, f"p{i}", "x" * 64_000)

    def run():
        try:
            for first in range(0, 60, each := 3 if control else 60):
                app.run(lambda tx: save(tx, range(first, first + each)))
            ended.append("committed")
        except Exception as error:
            ended.append(repr(error))

    def others(seconds):
        """Counts the small workflows of one caller, through the other gateway."""
        end, done = time.time() + seconds, 0
        while time.time() < end:
            done += lab.mail(f"small/{time.time()}", "g2")
        return done / seconds

    before, term = others(3), lab.term()
    assert before > 10, f"the cluster was slow from the start: {before}"
    lab.say(f"{before:.0f} small workflows a second, in term {term}. The large one starts")
    later(run)
    for _ in range(6):
        after = others(10)
        lab.say(f"{after:.1f} small workflows a second, in term {lab.term()}. The large one: {ended or 'no answer'}")
        if ended:
            break
    elections = lab.term() - term
    return (
        ended == ["committed"] and elections < 3,
        "the records are written in a few seconds, with hardly an election",
        f"{ended[0] if ended else 'no answer in a minute'}, {elections} elections, and small workflows went from {before:.0f} to {after:.1f} a second",
    )


_lab.main(story)
