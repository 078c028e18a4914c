"""Ports for the processes that a script starts."""

import random
import socket

_twins = []


def free_port():
    """Returns a port that stays free while its process is starting or down, by the rule of the Go package ports.

    The port is below the range from which the kernel picks, and other scripts see that this one holds its UDP twin.
    """
    while True:
        address = ("127.0.0.1", random.randrange(10_000, 32_000))
        twin = socket.socket(type=socket.SOCK_DGRAM)
        try:
            twin.bind(address)
            socket.create_server(address).close()
        except OSError:
            twin.close()
        else:
            _twins.append(twin)
            return address[1]
