"""A program that uses an id again on purpose loses it for 30 days at an upgrade, though its operator follows the changelog.

Earlier releases say that an id is new again after `outcome_memory`. The changelog tells such a program's operator to set `id_memory` right
after `upgrade finish`, since it is refused before. An id that commits between those two commands gets the default's tombstone,
which neither the setting nor any command shortens. --control stops the program between the two commands.
"""

from _lab import NEW, Cluster, commit, main, old_release, say, until
from launch import CONTROL

CONFIG = """
[runtime]
timeout = "2s"
max_timeout = "2s"
outcome_memory = "2s"
{more}
[records.counts]
[tools.count]
records = "counts"
op = "add"
key = "runs"
amount = 1
"""


def story():
    c = Cluster(CONFIG.format(more=""), binary=f"{old_release()}/bin/sluice")
    for n in c.nodes:
        n.restart(NEW)
    setting = CONFIG.format(more='id_memory = "2s"')
    say("before the finish:", c.apply(setting, check=False).text)
    until("upgrade finish", lambda: c.cli("upgrade", "finish", check=False).returncode == 0)
    if CONTROL:
        c.apply(setting)
    commit(c, "refresh", ("count", {}))
    c.apply(setting)

    def again():
        answer = c.post("Begin", workflow="refresh")
        return answer.get("text") or answer["outcome"]["state"]

    until("", lambda: again() == "OPEN", 8, must=False)
    return again() == "OPEN", "the id to be new again after 2 s", again()


main(story)
