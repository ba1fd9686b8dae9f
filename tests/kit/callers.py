"""Tells a relay on loopback which process has called it.

It asks the kernel for the one socket. To read all of /proc/net/tcp for each call can hold a relay up until its callers
dial again, and then it never catches up.
"""

import contextlib
import os
import socket
import struct

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
ANY = b"\xff" * 4
INODE_OFFSET = 84


def far_end(connection):
    """The inode of the socket that dialled this one, or None if that has gone. See sock_diag(7)."""
    try:
        (far_host, far_port), (host, port) = connection.getpeername(), connection.getsockname()
    except OSError:
        return None
    ends = struct.pack("!HH16s16s4x", far_port, port, socket.inet_aton(far_host), socket.inet_aton(host))
    request = struct.pack("BB2x", socket.AF_INET, socket.IPPROTO_TCP) + ANY + ends + 2 * ANY
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("IHH8x", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST) + request)
        reply = kernel.recv(4096)
    is_found = struct.unpack_from("IH", reply)[1] == SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("I", reply, INODE_OFFSET)[0] if is_found else None


def has_dialled(pid, connection):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        name = f"socket:[{far_end(connection)}]"
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{pid}/fd/{descriptor}") == name:
                    return True
    return False
