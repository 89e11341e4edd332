import gc
import select
import socket
import ssl
import struct
from contextlib import suppress

from duecast.net import tls


def test_a_connection_that_was_reset_before_it_was_wrapped_leaves_no_socket_open() -> None:
    """One that is left to the collector gives a warning, and warnings fail every test."""
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as raw:
        with server.accept()[0] as far:
            far.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        select.select([raw], [], [], 5)
        with suppress(ConnectionResetError):
            tls.wrap(raw, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), "anyone").close()
    gc.collect()
