"""The rules that excuse something fail without the excuse's cause. The trials forge the other rules' records."""

import contextlib
import io
import tempfile
import unittest
from collections import Counter
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import check
import verdicts
from database_faults import Databases
from excuses import Excuses


def record_of(**events):
    with tempfile.TemporaryDirectory() as empty:
        return SimpleNamespace(**vars(check.read(Path(empty))) | events)


class Rules(unittest.TestCase):
    def test_a_deadline_needs_half_of_its_time_lost(self):
        def after_a_fault_of(seconds):
            fault = [{"k": "fault", "lane": "a", "t": 0}, {"k": "healed", "lane": "a", "t": seconds}]
            return Excuses(record_of(harness=fault)).deadline(0, 90)

        def at_a_bank_that_takes(rate):
            taken = [{"k": "request", "service": "bank", "verdict": "taken", "t": i / rate} for i in range(90 * rate)]
            return Excuses(record_of(services=taken)).deadline(0, 90)

        self.assertEqual([after_a_fault_of(40), after_a_fault_of(50)], [False, True])
        self.assertEqual([at_a_bank_that_takes(40), at_a_bank_that_takes(55)], [False, True])

    def test_only_a_kill_explains_an_unfinished_event(self):
        for unfinished, broken in ((1, False), (2, True)):
            record = record_of(harness=[{"k": "killed", "name": "go1"}], unfinished=Counter(go1=unfinished))
            self.assertEqual(bool(check.Check(record).violations), broken)

    def test_undos_that_share_a_segment_keep_their_order(self):
        calls, services = [], []
        for id, tool in enumerate(("swap", "h_swap")):
            calls.append([tool, {"memo": tool}, {}])
            services.append({"k": "effect", "id": id, "tool": tool, "args": {"memo": tool}, "t": id, "arrived": id})
            services.append({"k": "undo", "id": id, "t": 100 + id})
        for trial, broken in (("chaos", []), ("outages", ["undos go newest first"])):
            checked = check.Check(record_of(harness=[{"k": "trial", "name": trial}], services=services))
            checked.ends = [{"error": "declined", "trace": {"calls": calls}}]
            checked.undo_order()
            self.assertEqual(list(checked.violations), broken)

    def test_only_its_own_wait_excuses_a_probe(self):
        late = {"workflows": [{"waits": [{"resource": "(a late commit in database db)"}]}]}
        for own, judged in ((late, []), ({}, [False])):
            cluster = Mock(ask=lambda method, own=own, **body: own if "workflow" in body else late)
            lane = Databases(cluster, [])
            lane.commits = lambda *_: False
            lane.judge_probes(Mock(), -1)
            self.assertEqual([call.args[1] for call in cluster.judge.call_args_list], judged)

    def test_a_whole_run_fails_if_a_rule_or_a_forgery_was_never_tried(self):
        def exit_code(counts, figures, whole=True):
            with contextlib.redirect_stdout(io.StringIO()):
                return verdicts.show([{"counts": counts, "figures": figures, "violations": {}}], whole)

        every = Counter({rule: 1 for rules in verdicts.COVERS.values() for rule in rules})
        but_one = every - Counter([check.DEADLINE])
        self.assertEqual([exit_code(every, {}), exit_code(but_one, {}), exit_code(but_one, {}, False)], [0, 1, 0])
        self.assertEqual(exit_code(every, {verdicts.UNFORGED + "a mail twice": 1}), 1)
        self.assertEqual(verdicts.verdict("B8", but_one, Counter()), ("in part", [check.DEADLINE]))
