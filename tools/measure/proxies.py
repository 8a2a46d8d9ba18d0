"""The proxies that `tools/measure/load --proxies N` puts between the generator and the cluster, and what they cost."""

import os
import ssl
import subprocess
import urllib.request
from pathlib import Path

from rig.usage import name_and_seconds


def cpu_seconds(pid: int) -> float:
    return name_and_seconds(Path(f"/proc/{pid}"))[1]


class Proxies:
    """Runs them on the ports that follow the nodes', from `with` to its end. There may be none."""

    def __init__(self, args, cluster):
        self.args, self.cluster, self.processes = args, cluster, []
        first_port = args.base_port + args.nodes
        self.addresses = [f"127.0.0.1:{first_port + number}" for number in range(args.proxies)]
        self.admin = cluster.dir / "certs/admin"
        self.tls = ["--tls", str(self.admin), "--cluster-id", cluster.id] if args.secure else []
        self.reach = ["--cluster", ",".join(self.addresses), "--by-depot", *self.tls]

    def __enter__(self):
        try:
            for number, address in enumerate(self.addresses):
                self.processes.append(self.start(number, address))
            for address in self.addresses:
                # It waits until the proxy serves.
                scan = [self.args.program, "scan", "--limit", "1", "--cluster", address, *self.tls]
                subprocess.run(scan, check=True, capture_output=True)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()

    def start(self, number, address):
        args = self.args
        hosts = (args.proxy_cores or args.client_cores).split("/")
        command = ["taskset", "-c", hosts[number % len(hosts)], args.program, "proxy", "--listen", address]
        command += ["--cluster", ",".join(self.cluster.addresses)]
        command += ["--gather", args.gather] if args.gather else []
        if args.secure:
            issue = [args.program, "cert", "issue", f"proxy-{number}", "--role", "proxy", "--host", "127.0.0.1"]
            command += ["--tls", subprocess.check_output([*issue, "--dir", self.admin.parent], text=True).strip()]
        threads = {"RIGHTLINK_IO_THREADS": args.proxy_threads} if args.proxy_threads else {}
        return subprocess.Popen(command, env=os.environ | threads | {"RIGHTLINK_TRIAL": "true"}, stderr=subprocess.DEVNULL)

    def begin_measuring(self):
        self.before = self.usage()

    def costs(self, operations):
        """Their CPU time for each operation, and the requests in each write to a machine, since `begin_measuring`."""
        if not self.processes:
            return {}
        cpu, requests, batches = (after - before for after, before in zip(self.usage(), self.before))
        return {"cpu_us": cpu * 1e6 / operations, "batch": requests / max(batches, 1)}

    def usage(self):
        """CPU seconds, requests sent to machines, and writes that carried them, summed over the proxies."""
        cpu = sum(cpu_seconds(process.pid) for process in self.processes)
        lines = [line.split() for address in self.addresses for line in self.metrics(address).splitlines()]
        names = [f"rightlink_proxy_upstream_{what}_total" for what in ["requests", "batches"]]
        return cpu, *(sum(int(line[1]) for line in lines if line[0] == name) for name in names)

    def metrics(self, address):
        context = None
        if self.args.secure:
            context = ssl.create_default_context(cafile=self.admin / "ca.pem")
            context.load_cert_chain(self.admin / "cert.pem", self.admin / "key.pem")
        handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)]
        with urllib.request.build_opener(*handlers).open(f"{'https' if context else 'http'}://{address}/metrics") as page:
            return page.read().decode()
