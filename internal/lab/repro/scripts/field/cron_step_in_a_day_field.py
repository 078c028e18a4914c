#!/usr/bin/env python3
# Schedules lose or double a run where clocks change, above all at midnight, or mix up the two kinds of day.
# A test cluster skips through a year, and its runs are compared with a calendar that is worked out here.
# --control leaves out the two schedules with a day field such as */7, which crontab(5) does not count as restricted.
# Sources: https://github.com/nats-io/nats-server/issues/8543 , https://github.com/kelektiv/node-cron/issues/881 ,
#          https://github.com/robfig/cron/issues/70 ,
# https://blog.healthchecks.io/2022/09/schedule-cron-job-the-funky-way
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

from _lab import verdict, write
from launch import CONTROL
from ports import free_port

import sluice
from sluice.testing import Cluster

began = datetime.now(UTC)
first, last = began + timedelta(hours=1), began + timedelta(days=368)
days = [began.date() + timedelta(days=n) for n in range(-1, 371)]


def values(field, low, high):
    found = set()
    for part in field.split(","):
        span, _, step = part.partition("/")
        ends = [low, high] if span == "*" else [int(n) for n in span.split("-")]
        found |= set(range(ends[0], ends[-1] + 1, int(step or 1)))
    return found


def calendar(cron, zone):
    minute, hour, day, month, weekday = cron.split()
    hours, ticks = values(hour, 0, 23), set()
    for d in days:
        kinds = d.day in values(day, 1, 31), d.isoweekday() % 7 in {n % 7 for n in values(weekday, 0, 7)}
        if d.month not in values(month, 1, 12) or not (all if "*" in day[0] + weekday[0] else any)(kinds):
            continue
        for local in (
            datetime(d.year, d.month, d.day, h, m, tzinfo=ZoneInfo(zone)) for h in hours for m in values(minute, 0, 59)
        ):
            once, again = local.astimezone(UTC), local.replace(fold=1).astimezone(UTC)
            ticks |= {once, max(once, again)} if len(hours) == 24 else {once}
    return {t for t in ticks if first < t < last}


stepped = (
    [] if CONTROL else ["0 9 1-7 * */7", "0 9 */10 * 1"]
)  # crontab(5): the first Sunday; a Monday that is the 1st, 11th, 21st or 31st
schedules = [(cron, "UTC") for cron in [*stepped, "0 9 1-31/10 2 1", "0 9 * 2 5-7", "0 9 31 * *", "0 9 13 8 5"]]
for zone in [
    "America/Santiago",
    "America/Havana",
    "Africa/Cairo",
    "Asia/Beirut",
    "America/Nuuk",
    "Australia/Melbourne",
    "Australia/Lord_Howe",
]:

    def offset(d):
        return datetime(d.year, d.month, d.day, 12, tzinfo=ZoneInfo(zone)).utcoffset()

    for eve, d in zip(days, days[1:], strict=False):
        if offset(eve) != offset(d):
            around = f"{eve.day},{d.day} {eve.month},{d.month} *"
            schedules += [(f"{times} {around}", zone) for times in ["0 0", "30 23", "15 2", "15,40 0-3", "30 *"]]
            schedules += [
                (f"0 1 {d.day} {d.month} *", zone),
                (f"30 0 * {d.month} {d.isoweekday()}", zone),
                (f"30 23 {eve.day} {eve.month} *", zone),
            ]

app, ran = sluice.App("127.0.0.1:%d" % free_port()), []  # the fixture gives it the real address


@app.workflow
def job(tx) -> None:
    tx.after_commit(ran.append, tx.id)


config = "".join(
    f'schedules.s{n} = {{ cron = "{cron}", zone = "{zone}", workflow = "job" }}\n'
    for n, (cron, zone) in enumerate(schedules)
)
with Cluster(app, config=write("sluice.toml", config)) as cluster:
    cluster.skip(timedelta(days=369), timeout=150)

wrong, total = [], 0
for n, (cron, zone) in enumerate(schedules):
    got = [
        t for id in ran if id.startswith(f"s{n}@") and first < (t := datetime.fromisoformat(id.split("@")[1])) < last
    ]
    want = calendar(cron, zone)
    total += len(want)
    if sorted(got) != sorted(want):

        def show(ticks):
            return [t.astimezone(ZoneInfo(zone)).isoformat(timespec="minutes") for t in sorted(ticks)][:3]

        print(f'"{cron}" in {zone} lacks {show(want - set(got))} and adds {show(set(got) - want)}')
        wrong.append(f'"{cron}" in {zone}: {len(got)} runs for {len(want)}')
verdict(
    not wrong,
    f"{total} runs of {len(schedules)} schedules in a year, each once",
    f"{len(wrong)} schedules that differ {wrong[:2] or ''}",
)
