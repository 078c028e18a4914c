"""A healthy worker whose one workflow thinks until a file appears, and then
commits. It shares no record with anybody."""

import os
import sys
import time

import sluice

app = sluice.App(sys.argv[1])
other = app.records("other", int)
app.start()


def think(tx):
    other.set(tx, "witness", other.get(tx, "witness", 0) + 1)
    print("open", flush=True)
    while not os.path.exists(sys.argv[2]):
        time.sleep(0.1)


try:
    app.run(think, max_attempts=1)
    print("committed", flush=True)
except sluice.SluiceError as e:
    print(f"{e.code}: {e}", flush=True)
os._exit(0)
