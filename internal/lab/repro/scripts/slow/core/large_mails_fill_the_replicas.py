"""In a service's outage each replica keeps the first 50,000 owed effects in memory, whatever their size.

Workflows commit 35,000 mails of 60 KB while the mail service is down. The replicas have GOMEMLIMIT as the manual says for 2 GB.
With --control the service is up.
"""

import os
import time

import _lab
from ports import free_port
from processes import later

MAILS, EACH, TEXT = int(os.environ.get("MAILS", 35_000)), 10, "x" * 60_000


def story(lab, control):
    lab.env["GOMEMLIMIT"] = "1700MiB"
    url = "${STUBS}" if control else f"http://127.0.0.1:{free_port()}"  # where nothing listens
    lab.start(_lab.MAIL.replace('"${STUBS}"', f'"{url}"\nconcurrency = 64'))
    app, numbers, done, errors = lab.app(), iter(range(MAILS // EACH)), [], []
    app.start()

    def send(tx, number):
        for i in range(EACH):
            tx.call("send_mail", {"order": f"{number}/{i}", "text": TEXT})

    def work():
        for number in numbers:
            while control and len(done) * EACH > len(lab.stubs.made) + 1000:  # the stub is slower than the cluster
                time.sleep(0.02)
            try:
                app.run(lambda tx: send(tx, number)), done.append(number)
            except Exception as error:
                errors.append(repr(error))

    def sizes(field="VmRSS"):
        return [lab.mib(f"r{i}", field) for i in (1, 2, 3)]

    threads = [later(work) for _ in range(4)]
    while any(thread.is_alive() for thread in threads):
        time.sleep(5)
        lab.say(
            f"{len(done) * EACH} mails are committed, and {len(errors)} workflows failed. The replicas have {sizes()} MiB"
        )
    time.sleep(15)  # for several checkpoints
    owed = sum(int(service["owed"]) for service in lab.ask("GetStatus")["services"])
    return (
        min(sizes()) < 2048 and not lab.dead(),
        "a backlog waits on disk, or new work is refused, and a replica needs 2 GB",
        f"{owed} mails are owed, {len(errors)} workflows were refused, and the idle replicas have {sizes()} MiB. {errors[:1] or ''}{lab.dead() or ''}",
    )


_lab.main(story, 400)
