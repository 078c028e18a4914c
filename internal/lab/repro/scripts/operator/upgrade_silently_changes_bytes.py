"""A workflow that Python submitted under 0.2.0 with a `bytes` argument commits
with other bytes after the upgrade (N3, N4, N7, D38a).

0.2.0 stored bytes as text. Text that happens to be base64, as every SHA-256 in hex
is, is now decoded, with no error. The same goes for a record.
--control declares both as `str`.
"""

from _lab import NEW, Cluster, log_of, main, old_release, until
from launch import CONTROL

DIGEST = "9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08"
KIND, VALUE = ("str", repr(DIGEST)) if CONTROL else ("bytes", repr(DIGEST.encode()))
BEFORE = f"""
import time, sluice
app = sluice.App()
seals = app.records("seals", {KIND})
@app.workflow
def remind(digest: {KIND}) -> str:
    return "ran too soon"
with app:
    time.sleep(1)
    app.run(lambda: seals.__setitem__("a", {VALUE}))
    remind.options(id="w", delay=5).start({VALUE})
"""
AFTER = f"""
import sluice
app = sluice.App()
seals = app.records("seals", {KIND})
@app.workflow
def remind(tx: sluice.Tx, digest: {KIND}) -> str:
    return f"input {{digest!r}}, record {{seals.get(tx, 'a')!r}}"
with app:
    try:
        print("COMMITTED", app.result("w"))
    except sluice.SluiceError as e:
        print("STOPPED", e)
"""


def story():
    old = old_release()
    c = Cluster(binary=f"{old}/bin/sluice")
    assert c.worker("before", BEFORE, sdk=old).wait(60) == 0, log_of("before")
    for n in c.nodes:
        n.restart(NEW)
    until("upgrade finish", lambda: c.cli("upgrade", "finish", check=False).returncode == 0)
    assert c.worker("after", AFTER).wait(60) == 0, log_of("after")
    got = log_of("after").splitlines()[-1]
    return (
        got.startswith("STOPPED") or got == f"COMMITTED input {VALUE}, record {VALUE}",
        f"{VALUE[:14]}... twice, or an error",
        got[:60] + "..." + got[got.find(", record") :][:50],
    )


main(story)
