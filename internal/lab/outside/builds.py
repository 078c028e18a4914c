"""The other builds of Sluice that some trials need. Neither changes the checkout."""

import json
import re
import subprocess
import sys
import tempfile

from cluster import HERE

LAST_RELEASE = "0693ddee"
POISON = """package txn

import ("bytes"; "os"; "google.golang.org/protobuf/proto"; "sluice/internal/transport/wire")

// poisonOnPurpose watches an entry's parts as they pass, and returns what to do at its end.
func poisonOnPurpose(parts *wire.Parts) func() {
	poison, all, found := os.Getenv("POISON"), *parts, false
	*parts = func(yield func([]*wire.Batch) bool) {
		all(func(batches []*wire.Batch) bool {
			for _, batch := range batches {
				text, _ := proto.Marshal(batch)
				found = found || poison != "" && bytes.Contains(text, []byte(poison))
			}
			return yield(batches)
		})
	}
	return func() {
		if found {
			panic("poisoned on purpose")
		}
	}
}
"""


def last_release(c):
    with tempfile.TemporaryDirectory() as source:
        archive = subprocess.run(
            ["git", "archive", LAST_RELEASE], cwd=c.tools.checkout, check=True, capture_output=True
        ).stdout
        subprocess.run(["tar", "x"], input=archive, cwd=source, check=True)
        subprocess.run(
            ["go", "build", "-trimpath", "-buildvcs=false", "-o", c.folder / "sluice", "./cmd/sluice"],
            cwd=source,
            check=True,
        )
    return c.folder / "sluice"


def with_steppable_clock(c):
    """Its time of day is off by the seconds in the file $CLOCK_STEP."""
    sys.path.append(str(HERE.parent / "repro/scripts"))
    from rig import build_with_steppable_clock

    return build_with_steppable_clock(c.tools.checkout, str(c.folder))


def with_poison(c):
    """Its state machine panics at the very end of an entry that holds $POISON, when it has made all its changes and
    replies.
    """
    original = c.tools.checkout / "internal/txn/machine.go"
    text, found = re.subn(
        r"(?m)^func \(\w+ \*Machine\) ApplyInParts\(.* (\w+) wire\.Parts, .*\{$",
        r"\g<0>\n\tdefer poisonOnPurpose(&\1)()",
        original.read_text(),
    )
    assert found == 1, "the state machine applies its entries in another way"
    files = {original: text, original.with_name("zz_poison.go"): POISON}
    for i, text in enumerate(files.values()):
        (c.folder / f"overlay{i}.txt").write_text(text)
    (c.folder / "overlay.json").write_text(
        json.dumps({"Replace": {str(path): str(c.folder / f"overlay{i}.txt") for i, path in enumerate(files)}})
    )
    subprocess.run(
        ["go", "build", "-overlay", c.folder / "overlay.json", "-o", c.folder / "sluice", "./cmd/sluice"],
        cwd=c.tools.checkout,
        check=True,
    )
    return c.folder / "sluice"
