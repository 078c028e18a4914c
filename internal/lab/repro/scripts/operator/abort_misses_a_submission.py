"""`sluice abort` refuses a submitted workflow that has no attempt in the log, which then commits (N114).

One workflow waits for its signal. Another is running, and has only held a call. --control cancels them instead.
"""

from _lab import TMP, Cluster, Stub, log_of, main, until, write
from launch import CONTROL

WORKER = """
import os, sluice, sys, time
app = sluice.App()

@app.workflow
def ship(tx: sluice.Tx) -> None:
    tx.call("book", dict())
    print("thinking", flush=True)
    while not os.path.exists(sys.argv[1]):
        time.sleep(0.05)

with app:
    time.sleep(999)
"""
TOOLS = """
[tools.book]
service = "s"
never_refuses = true
schema.additionalProperties = true
resources = []
request.path = "/book"
"""


def story():
    s = Stub()
    c = Cluster(f'[services.s]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\n' + TOOLS)
    c.worker("w", WORKER, f"{TMP}/go")
    until("the submission", lambda: "http_error" not in c.post("Submit", workflow="running", name="ship", input={}))
    c.post("Submit", workflow="asleep", name="ship", input={}, after="SIGNAL")
    until("the run", lambda: "thinking" in log_of("w"))
    ids, command = ["running", "asleep"], ["submissions", "cancel"] if CONTROL else ["abort"]
    shown = [c.cli(*command, id, check=False).text for id in ids]
    write("go", "")
    c.post("Signal", workflow="asleep", value=1)

    def states():
        return [c.post("GetSubmission", workflow=id)["state"] for id in ids]

    until("their ends", lambda: set(states()) <= {"COMMITTED", "FAILED"})
    return states() == ["FAILED"] * 2, "both to fail", f"they are {states()}; the operator saw {shown}"


main(story)
