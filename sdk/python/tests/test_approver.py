import http.server
import threading
import time
from decimal import Decimal

import pytest

import sluice
from sluice.testing import Cluster

app = sluice.App()


@app.irreversible(never_refuses=True, dedupe="none", resources=[], approval=3600, approval_above={"amount": 500})
def refund(amount: Decimal) -> None:
    raise AssertionError("the real function has run")


@app.workflow
def refund_all(tx, amounts: list[Decimal]) -> None:
    for amount in amounts:
        refund(tx, amount)


def test_only_a_large_total_waits_for_its_approver():
    def ask(*amounts):
        handle = refund_all.start([Decimal(amount) for amount in amounts])
        while not (pending := cluster.approver.pending()):
            time.sleep(0.01)
        return handle, pending[0]

    with Cluster(app) as cluster:
        refunds = cluster.fake(refund)
        refund_all.start([Decimal("500.00")]).result()

        handle, request = ask("300.00", "200.01")
        assert [(effect.tool, effect.needs_approval) for effect in request.effects] == [("refund", True)] * 2
        cluster.approver.approve(request)
        handle.result()

        handle, request = ask("900")
        cluster.approver.deny(request, "over budget")
        with pytest.raises(sluice.SluiceError, match="over budget"):
            handle.result()
        with pytest.raises(sluice.SluiceError, match="Judge answered 4"):
            cluster.approver.approve(request)
        cluster.settle()
        assert sorted(call["amount"] for call in refunds.calls) == [200.01, 300, 500]


def test_an_approver_takes_its_token_from_the_environment(monkeypatch):
    class Gateway(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            tokens.append(self.headers["Authorization"])
            self.rfile.read(int(self.headers["Content-Length"]))
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n{}")

    tokens = []
    monkeypatch.setenv("SLUICE_TOKEN", "finance")
    with http.server.HTTPServer(("127.0.0.1", 0), Gateway) as server:
        for token in None, "given":
            threading.Thread(target=server.handle_request, daemon=True).start()
            assert sluice.Approver(f"127.0.0.1:{server.server_port}", token=token).pending() == []
    assert tokens == ["Bearer finance", "Bearer given"]
