"""A database that is far away."""

import socket
import time

import database_lab
from ports import free_port


def url(address, seconds):
    """Returns the url of a proxy that delays all requests to a database."""
    listener = socket.create_server(("127.0.0.1", free_port()))

    def copy(source, target, delay):
        with source, target:
            while data := source.recv(1 << 20):
                time.sleep(delay)
                target.sendall(data)

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(address.split(":")[1])))
            database_lab.Later(copy, near, far, seconds)
            database_lab.Later(copy, far, near, 0)

    database_lab.Later(accept)
    return f"postgres://postgres@127.0.0.1:{listener.getsockname()[1]}/postgres?sslmode=disable"
