"""The connection to a gateway, with and without TLS."""

import asyncio
import gc
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import MAX_WAIT_SECONDS, until
from websockets.sync.server import serve

import sluice
from sluice import sluice_pb2 as pb
from sluice._wire.request import Request
from sluice._wire.stream import Stream


class Gateway:
    """It counts heartbeats, and answers each in fragments and after a ping, as a proxy may."""

    def __init__(self):
        self.heartbeats, self.pongs = 0, []

    def __call__(self, connection):
        connection.send(pb.Welcome().SerializeToString())
        for message in connection:
            for request in pb.WorkRequest.FromString(message).requests:
                self.heartbeats += 1
                self.pongs.append(connection.ping())
                answer = pb.WorkResponse(
                    responses=[pb.Response(id=request.id, lease=pb.Lease(id=7, clock_us=1, level=5))]
                )
                connection.send([bytes([byte]) for byte in answer.SerializeToString()])


@pytest.fixture
def gateway():
    gateway = Gateway()
    with serve(gateway, "127.0.0.1", 0) as server:
        threading.Thread(target=server.serve_forever).start()
        gateway.address = f"127.0.0.1:{server.socket.getsockname()[1]}"
        yield gateway


def test_fragments_are_joined_and_pings_answered(gateway):
    with sluice.Client(gateway.address, connect_timeout=MAX_WAIT_SECONDS) as client:
        assert client.lease == 7
        until(lambda: any(pong.is_set() for pong in gateway.pongs))


@pytest.mark.parametrize("committing", [False, True])
def test_workflows_fail_while_every_gateway_refuses_the_token(committing, caplog):
    refusing, connections, held, commits = set(), [], threading.Event(), threading.Event()

    def check(connection, request):
        return connection.respond(401, "") if connection.local_address[1] in refusing else None

    def answer(connection):
        connections.append(connection)
        connection.send(pb.Welcome(max_calls=1).SerializeToString())
        for message in connection:
            for request in pb.WorkRequest.FromString(message).requests:
                if request.HasField("heartbeat"):
                    body = {"lease": {"id": 7, "clock_us": 1, "level": 5}}
                elif request.HasField("begin"):
                    body = {"begin": {"outcome": {"state": "OPEN"}}}
                elif request.HasField("commit") and commits.is_set():
                    body = {"commit": {"outcome": {"state": "COMMITTED", "attempt": request.commit.attempt}}}
                else:
                    held.set()
                    continue
                connection.send(pb.WorkResponse(responses=[{"id": request.id, **body}]).SerializeToString())

    def refuse_where_it_is():
        held.clear()
        refusing.add(connections[-1].local_address[1])
        connections[-1].close()

    with (
        serve(answer, "127.0.0.1", 0, process_request=check) as a,
        serve(answer, "127.0.0.1", 0, process_request=check) as b,
        ThreadPoolExecutor() as pool,
    ):
        for server in a, b:
            pool.submit(server.serve_forever)
        try:
            gateways = [f"127.0.0.1:{server.socket.getsockname()[1]}" for server in (a, b)]
            with sluice.Client(gateways, connect_timeout=MAX_WAIT_SECONDS) as client:
                running = pool.submit(client.run, lambda tx: 1 if committing else tx.call("get", {}), id="open")
                until(held.is_set)
                refuse_where_it_is()
                until(held.is_set)
                assert not running.done()

                until(lambda: client._link.stream)
                refusing.update(server.socket.getsockname()[1] for server in (a, b))
                for connection in connections:
                    connection.close()
                with pytest.raises(sluice.UnknownOutcomeError if committing else sluice.AbortedError, match="token"):
                    running.result(MAX_WAIT_SECONDS)
                with pytest.raises(sluice.AbortedError, match="token"):
                    client.run(lambda tx: 1, id="new")
                assert "token" in caplog.text

                refusing.clear()
                commits.set()
                until(lambda: client._link.stream)
                assert client.run(lambda tx: 1, id="later").value == 1
        finally:
            a.shutdown()
            b.shutdown()


def test_heartbeats_go_on_while_the_event_loop_computes(gateway):
    async def compute():
        with sluice.AsyncClient(gateway.address, connect_timeout=MAX_WAIT_SECONDS):
            enough, deadline = gateway.heartbeats + 4, time.monotonic() + MAX_WAIT_SECONDS
            while gateway.heartbeats < enough:  # it never awaits or sleeps
                assert time.monotonic() < deadline

    asyncio.run(compute())


def test_a_gateway_that_reads_nothing_blocks_neither_a_sender_nor_close():
    released = threading.Event()

    def stall(connection):
        connection.send(pb.Welcome(max_calls=1).SerializeToString())
        released.wait(MAX_WAIT_SECONDS)

    with serve(stall, "127.0.0.1", 0, max_size=None, max_queue=1) as server:
        threading.Thread(target=server.serve_forever).start()
        lock = threading.RLock()
        stream = Stream(f"127.0.0.1:{server.socket.getsockname()[1]}", None, None, lock)
        until(lambda: stream.welcome.max_calls)
        with lock:
            for _ in range(16):
                stream.send(pb.Request(call=pb.CallRequest(arguments_json="x" * (4 << 20))), print)
        until(lambda: len(stream._queue) < 15)
        with lock:
            assert stream._queue and not stream.failed.is_set()
            stream.fail(sluice.SluiceError("stalled"))
        stream.close()
        released.set()


def test_a_gateway_that_never_answers_the_handshake_is_left():
    with socket.create_server(("127.0.0.1", 0)) as silent:
        gateways = [f"127.0.0.1:{silent.getsockname()[1]}"]
        with pytest.raises(sluice.SluiceError, match="no answer"):
            sluice.Client(gateways, connect_timeout=0.5)


def test_messages_of_many_records_cross_tls_both_ways_at_once(order):
    gateway, tls = os.environ["SECURE_GATEWAY"], sluice.TLS(ca=os.environ["SECURE_CA"].encode())

    async def echo(client, n):
        id, text = f"{order.id}/{n}", str(n) * 50_000

        async def function(tx):
            return text

        await client.run(function, id=id)
        assert (await client.outcome(id)).value == text

    async def together():
        with sluice.AsyncClient(gateway, tls=tls, token="sesame", connect_timeout=MAX_WAIT_SECONDS) as client:
            await asyncio.gather(*(echo(client, n) for n in range(10)))

    asyncio.run(together())


def test_a_loop_that_was_reading_and_is_blocked_holds_up_nobody(order):
    async def get(tx):
        return await tx.call("get", {"key": order.id})

    async def block_for_another_loop(client):
        await client.run(get, id=f"{order.id}/first")
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(asyncio.run, client.run(get, id=f"{order.id}/second")).result(MAX_WAIT_SECONDS)

    async def block_for_a_heartbeat(client):
        await client.run(get, id=f"{order.id}/third")
        clock = client._link._clock_us
        until(lambda: client._link._clock_us > clock)

    with sluice.AsyncClient(os.environ["SLUICE_GATEWAY"], connect_timeout=MAX_WAIT_SECONDS) as client:
        assert asyncio.run(block_for_another_loop(client)).value == 10
        asyncio.run(block_for_a_heartbeat(client))


def test_loops_that_come_and_go_leave_no_file_open(order):
    async def nothing(tx):
        pass

    def open_files():
        gc.collect()
        return len(os.listdir("/dev/fd"))

    with sluice.AsyncClient(os.environ["SLUICE_GATEWAY"], connect_timeout=MAX_WAIT_SECONDS) as client:
        before = open_files()
        for n in range(30):
            asyncio.run(client.run(nothing, id=f"{order.id}/{n}"))
        assert open_files() < before + 15


@pytest.mark.parametrize("lease_is_lost", [False, True])
def test_a_request_does_not_move_to_a_gateway_that_is_older_than_its_cluster(lease_is_lost):
    """Such a gateway was cut off at `upgrade finish`, and would count the list of unset fields in an input's digest."""
    connections, submitted_on = [], []

    def answer(connection):
        connections.append(connection)
        number = len(connections)  # the second is the old gateway's
        connection.send(pb.Welcome().SerializeToString())
        for message in connection:
            for request in pb.WorkRequest.FromString(message).requests:
                if request.HasField("submit"):
                    submitted_on.append(number)
                    if number == 1:
                        return  # its answer is lost
                    body = {"submission": {"workflow": "a", "state": "WAITING"}}
                elif lease_is_lost and number == 2 and request.heartbeat.lease:
                    body = {"error": {"code": "LEASE_LOST"}}
                else:
                    body = {"lease": {"id": 7, "clock_us": 1, "level": 4 if number == 2 else 5}}
                connection.send(pb.WorkResponse(responses=[{"id": request.id, **body}]).SerializeToString())

    with serve(answer, "127.0.0.1", 0) as server:
        threading.Thread(target=server.serve_forever).start()
        address = f"127.0.0.1:{server.socket.getsockname()[1]}"
        with sluice.Client(address, connect_timeout=MAX_WAIT_SECONDS) as client:
            request = Request(client._link, pb.Request(submit={"workflow": "a", "name": "job"}))
            until(lambda: request.settled.is_set)
    assert submitted_on[0] == 1 and 2 not in submitted_on and len(submitted_on) > 1
