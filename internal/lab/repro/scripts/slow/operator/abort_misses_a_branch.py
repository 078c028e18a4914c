"""`sluice abort` says that a workflow has aborted, and exits with 0. Its other branch then commits, and its mail goes out.

The workflow runs with branches=2. One branch has charged a card, so the log knows it. The other has only a held call.
--control: both branches have charged.
"""

import time

from _lab import Cluster, Stub, log_of, main, say, until, write
from launch import CONTROL

WORKER = """
import os, sys, time
import sluice

def pay(tx):
    if tx.branch == 0 or sys.argv[1] == "both":
        tx.call("card", {"card": f"card {tx.branch}"})
    tx.call("send_mail", {"order": "17"})
    os.write(1, b"thinking\\n")
    while not os.path.exists("go"):  # a model
        time.sleep(0.05)
    return tx.branch

with sluice.App() as app:
    try:
        print("committed in branch", app.run(pay, id="order/17", branches=2).value)
    except sluice.AbortedError as error:
        print("aborted:", error)
"""


def story():
    stub = Stub()
    c = Cluster(f'''
[services]
shop = {{ url = "{stub.url}", dedupe = "key", key_lifetime = "24h", cache_buster = "", done.has = ["id"] }}
[tools]
send_mail = {{ service = "shop", never_refuses = true, resources = [], request.path = "/mail", schema.properties.order.type = "string" }}
card = {{ service = "shop", tier = "reversible", undo_leaves_trace = false, resources = ["card/{{card}}"], request.path = "/card", undo.path = "/refund" }}
''')
    worker = c.worker("worker", WORKER, "both" if CONTROL else "one")
    until("both branches think", lambda: log_of("worker").count("thinking") == 2)
    aborted = c.cli("abort", "order/17", check=False)
    say("sluice abort exits with", aborted.returncode, aborted.text)
    time.sleep(3)
    write("go", "")
    worker.wait(30)
    say(ended := log_of("worker").splitlines()[-1])
    assert ended.startswith(("committed", "aborted")), log_of("worker")
    mails = until("a mail", lambda: stub.at("/mail"), 3, must=False) or []
    right = aborted.returncode != 0 or not mails and ended.startswith("aborted")
    return right, "no commit and no mail after a successful abort", f"{ended[:40]!r} and {len(mails)} mail"


main(story)
