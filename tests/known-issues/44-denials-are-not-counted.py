"""The metric `request_failures` has a series for the reason `denied`, which stays at 0 while requests are denied."""

# fails always

import re
import ssl
import time
import urllib.request

from certclient import Secure, issue, key
from rawclient import Cluster, failure, put
from verdict import give_up, judge

PORT, PUTS = 14000, 20

with Cluster(PORT, 1, "--secure") as cluster:
    scanner = Secure(PORT, issue(cluster, "gate-4", "scanner:17"))
    if not all("DENIED" in str(failure(scanner.one(put(key(18, n), b"v")))) for n in range(PUTS)):
        give_up("a put to another depot was not denied")
    time.sleep(2)
    certs = issue(cluster, "prometheus", "reader")
    context = ssl.create_default_context(cafile=certs + "/ca.pem")
    context.load_cert_chain(certs + "/cert.pem", certs + "/key.pem")
    metrics = urllib.request.urlopen(f"https://localhost:{PORT}/metrics", context=context).read().decode()
counted = int(re.search(r'request_failures_total{reason="denied"} (\d+)', metrics)[1])
judge(counted < PUTS, f"{PUTS} puts were denied, and the metric counts {counted}")
