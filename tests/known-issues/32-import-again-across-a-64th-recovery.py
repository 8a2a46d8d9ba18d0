"""An import fails with a put still on its way. Then comes the cluster's 64th run of a recovery, which spares the key's
group, and the import is repeated. Its write ids are of another session now, so the late put undoes it.

To a client of a spared group, a recovery is a leap of the cluster's clock. A relay makes that leap: it adds to the
stamps that it gives the import, and takes as much off those that it passes to the machine.

In the control, it is the 63rd run.
"""

# fails always
# passes: control

import contextlib
import socket
import struct
import sys
import threading

from rawclient import Cluster, Conn, blob, num, parse
from verdict import give_up, judge

MACHINE, STAMPS_PER_RECOVERY = 26320, 1 << 40
INPUT = "17,1,P,first\n17,1,P,corrected\n"
WRITE_ID, PUT = 3, 6
STAMP, ROUTE = 2, 5


def encode(fields):
    return b"".join(num(tag, value) if isinstance(value, int) else blob(tag, value) for tag, value in fields.items())


def set_back(write_id, leap):
    fields = parse(write_id)
    session = fields.pop(1)
    return b"\x09" + session + encode(fields | {3: fields[3] - leap})


def frames(connection):
    stream = connection.makefile("rb")
    while len(length := stream.read(4)) == 4:
        yield stream.read(struct.unpack(">I", length)[0])


def send(connection, payload):
    connection.sendall(struct.pack(">I", len(payload)) + payload)


def relay(client, leap, delayed):
    address = "127.0.0.1", MACHINE
    with contextlib.suppress(OSError, StopIteration), client, socket.create_connection(address) as machine:
        requests, responses = frames(client), frames(machine)
        send(machine, next(requests))
        send(client, next(responses))
        for request in map(parse, requests):
            if WRITE_ID in request:
                request[WRITE_ID] = set_back(request[WRITE_ID], leap)
            if PUT in request and delayed is not None:
                delayed.append({WRITE_ID: request[WRITE_ID], PUT: request[PUT]})
                continue
            send(machine, encode(request))
            response = parse(next(responses))
            response.pop(ROUTE, None)
            if STAMP in response:
                response[STAMP] += leap
            send(client, encode(response))


def import_after(cluster, recoveries, timeout, delayed=None):
    """Returns the exit code. If `delayed` is a list, the puts go there and not to the machine."""
    listener = socket.create_server(("127.0.0.1", 0))

    def accept():
        while True:
            arguments = listener.accept()[0], recoveries * STAMPS_PER_RECOVERY, delayed
            threading.Thread(target=relay, args=arguments, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    address = f"127.0.0.1:{listener.getsockname()[1]}"
    return cluster.cli("import", "--timeout", timeout, "--cluster", address, input=INPUT).returncode


recoveries, late = 63 if "control" in sys.argv else 64, []
with Cluster(MACHINE, 1) as c:
    c.cli("put", "16/1/P", "the machine serves", "--timeout=60s", check=True)
    for timeout in "2s", "5s", "20s":
        if not late:
            import_after(c, recoveries - 1, timeout, late)
    if not late:
        give_up("the first import sent no put")
    if import_after(c, recoveries, "60s") != 0:
        give_up("the repeat failed")
    Conn(MACHINE).one(encode(late[0]))
    value = c.cli("get", "17/1/P", "--timeout=60s", check=True).stdout.strip()
judge(value != "corrected", f"after the repeat and the late put, the key has the value {value!r}")
