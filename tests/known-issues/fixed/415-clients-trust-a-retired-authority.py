"""A running client must cease to trust an authority that its ca.pem no longer has.

The authority's key is replaced as docs/security.md says, but the machine keeps a certificate of the old key, as one whose key
was stolen would. Once a client's ca.pem no longer has that key, new clients refuse the machine. Running ones must too.

  command   `changes --follow`, which uses the Rust client
  python    the Python client, which even makes new connections to the machine, as `restart` shows

In the control the client is started anew once the key is retired.
"""

# passes: command
# passes: python
# passes: python restart
# passes: command restart
# passes: command control
# passes: python control

import os
import shutil
import subprocess
import sys
import time

import rightlink
from certclient import key
from rawclient import BIN, Cluster
from verdict import fail, judge

WAY, IS_CONTROL = sys.argv[1], "control" in sys.argv

with Cluster(14600, 1, secure=True) as cluster:
    os.chdir(cluster.dir)
    shutil.copytree("certs", "authority")

    def cert(*words):
        subprocess.run([BIN, "cert", *words, "--dir", "authority"], check=True, capture_output=True)

    def put(value):
        if (done := cluster.cli("put", "17/5/1Z9", value, "--tls", "writer", "--timeout=20s")).returncode:
            fail("put: " + done.stderr)

    def start_client():
        if WAY == "python":
            return rightlink.Client(f"{cluster.id}@{cluster.addresses[0]}", tls="authority/gate")
        return cluster.spawn("changes", "--from=17", "--to=18", "--cursor=cursor", "--follow", "--tls=authority/gate")

    cert("rotate")
    shutil.copy("authority/ca.pem", "certs/node-0/ca.pem")
    cert("issue", "gate", "--role", "scanner:17")
    shutil.copytree("authority/gate", "writer")  # This copy goes on trusting both keys.
    time.sleep(2)
    put("before")
    client = start_client()
    first = client.stdout.readline() if WAY == "command" else client.get(key(17, 5)).decode()
    if "before" not in first:
        fail("the client was not served at first")

    cert("retire")  # This also replaces authority/gate/ca.pem.
    if cluster.cli("get", "17/5/1Z9", "--tls=authority/gate", "--timeout=1s").returncode == 0:
        fail("a new client still trusts the machine")
    if IS_CONTROL:
        client.kill() if WAY == "command" else client.close()
        client = start_client()
    if "restart" in sys.argv:
        cluster.kill_one(0)
        time.sleep(0.5)
        cluster.cli("local", "start", "--dir", cluster.dir, "--node", 0)
    time.sleep(10)
    put("after")
    if WAY == "command":
        time.sleep(3)
        client.kill()
        is_believed = "\tafter" in client.stdout.read()
    else:
        try:
            is_believed = client.get(key(17, 5)) == b"after"
        except rightlink.Refused:
            is_believed = False
judge(
    is_believed,
    "ten seconds after it ceased to trust the machine's authority, the client still takes that machine's answers",
    "the client takes no more answers from that machine",
)
