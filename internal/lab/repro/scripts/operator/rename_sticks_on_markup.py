"""`sluice records rename` stops for good at a record of 25 KB that has markup,
and renames none from its page on (docs/records.md).

The limit for a value is 64 KiB. --control stores as many bytes of plain text.
"""

from _lab import Cluster, main, say
from launch import CONTROL


def story():
    c, ids = Cluster("[records.orders]\n"), iter(range(99))

    def call(tool, **arguments):
        w = f"w{next(ids)}"
        attempt = c.post("Begin", workflow=w)["attempt"]
        answer = c.post("Call", workflow=w, attempt=attempt, tool=tool, arguments=arguments)["answer"]
        assert (
            answer["kind"] == "OK"
            and c.post("Commit", workflow=w, attempt=attempt, calls=1)["outcome"]["state"] == "COMMITTED"
        )
        return answer.get("value")

    call("orders.put", key="a", value={"crate_count": 1})
    call("orders.put", key="m", value={"crate_count": 2, "invoice": ("(td)1(/td)" if CONTROL else "<td>1</td>") * 2500})
    call("orders.put", key="z", value={"crate_count": 3})
    for _ in range(2):
        say(c.cli("records", "rename", "orders", "crate_count", "crateCount", check=False).text)
    renamed = [key for key in "amz" if "crateCount" in call("orders.get", key=key)]
    return len(renamed) == 3, "3 records renamed", f"{len(renamed)} after two runs of the command"


main(story)
