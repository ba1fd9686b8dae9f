"""A way to the controller that a test can cut."""

import contextlib
import math
import socket
import threading

from testbed import free_port


class CuttableLink:
    """A relay on loopback to one port. While it is cut, it ends its connections and refuses new ones."""

    def __init__(self, port):
        self.port, self._target, self._allowed, self._sockets = free_port(), port, math.inf, []
        threading.Thread(
            target=self._accept, args=(socket.create_server(("127.0.0.1", self.port)),), daemon=True
        ).start()

    def cut(self):
        self._allowed = 0
        self._end(self._sockets)

    def refuse_new_connections(self, after=0):
        self._allowed = after

    def heal(self):
        self._allowed = math.inf

    def copy_of(self, cluster_file):
        """A cluster file with the same credentials, whose way to the controller is this link."""
        path = cluster_file.with_name(f"relayed-{self.port}-{cluster_file.name}")
        # A process may be reading it.
        if not path.exists():
            path.write_text(
                cluster_file.read_text().replace(f"127.0.0.1:{self._target}", f"127.0.0.1:{self.port}")
            )
            path.chmod(0o600)
        return path

    def _accept(self, listener):
        while True:
            near, _ = listener.accept()
            try:
                if self._allowed <= 0:
                    raise ConnectionRefusedError
                far = socket.create_connection(("127.0.0.1", self._target))
            except OSError:
                near.close()
                continue
            self._allowed -= 1
            self._sockets += [near, far]
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pass_on, args=ends, daemon=True).start()

    def _pass_on(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        self._end([source, sink])

    @staticmethod
    def _end(sockets):
        for end in list(sockets):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def way_of_nodes(bed):
    """Call before nodes start. While this link refuses new connections, no node can carry a client's link."""
    link, command = CuttableLink(bed.port), bed.command

    def through_link(*words):
        whole = command(*words)
        return [link.copy_of(it) if it == bed.file else it for it in whole] if words[0] == "node" else whole

    bed.command = through_link
    return link
