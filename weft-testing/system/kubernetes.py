#!/usr/bin/env python3
"""Applies deploy/kubernetes.yaml to a real control plane, and runs the pods that it schedules as plain processes.

There is no kubelet, so this script stands in for it: it resolves each pod's variables and mounts, and moves its folders and ports.
It needs etcd, kube-apiserver, kube-controller-manager, kube-scheduler, kubectl and kcat on the PATH.
WEFT_TEST_PORT is the first of twenty ports to use.
"""
import base64
import json
import os
import shutil
import subprocess
import tempfile
import unittest
from collections import Counter
from pathlib import Path

from watching import HOME, PORT, eventually

WEFT = HOME / "bin/weft"
NODES = 5
ZONE = "topology.kubernetes.io/zone"
ZONES = "aaaaaaaabbc"  # Of the machines. Most are in one zone.
KAFKA_PORT, ETCD_PORT, API_PORT = PORT + 5, PORT + 10, PORT + 12


class KubernetesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.folder)
        self.keys = self.folder / "weft-cluster"
        self.kubeconfig = f"--kubeconfig={self.folder / 'kubeconfig'}"
        self.start_control_plane()
        for number, zone in enumerate(ZONES):
            self.add_machine(f"machine-{number}", zone)

    def call(self, *words: object, text: str = "") -> str:
        """Raises OSError if the command fails, so that `eventually` tries again."""
        ran = subprocess.run([str(word) for word in words], input=text, capture_output=True, text=True, timeout=120)
        if ran.returncode != 0:
            raise OSError(ran.stderr)
        return ran.stdout

    def kubectl(self, *words: object, text: str = "") -> str:
        return self.call("kubectl", self.kubeconfig, f"--cache-dir={self.folder}", "--warnings-as-errors", "--namespace=weft", *words, text=text)

    def start(self, *words: object, environment: dict[str, str] | None = None) -> None:
        process = subprocess.Popen([str(word) for word in words], env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)

    def start_control_plane(self) -> None:
        etcd, peer = (f"http://127.0.0.1:{ETCD_PORT + i}" for i in range(2))
        self.start("etcd", f"--data-dir={self.folder / 'etcd'}", f"--listen-client-urls={etcd}", f"--advertise-client-urls={etcd}",
                   f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}", f"--initial-cluster=default={peer}")
        self.call("openssl", "genrsa", "-out", key := self.folder / "accounts.key")
        token = os.urandom(16).hex()
        (tokens := self.folder / "tokens").write_text(f"{token},admin,1,system:masters\n")
        self.start("kube-apiserver", f"--etcd-servers={etcd}", "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1",
                   f"--secure-port={API_PORT}", "--endpoint-reconciler-type=none", f"--cert-dir={self.folder}", f"--token-auth-file={tokens}",
                   f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}", "--service-account-issuer=test",
                   "--authorization-mode=RBAC", "--disable-admission-plugins=TaintNodesByCondition",
                   "--feature-gates=PodTopologyLabelsAdmission=true")  # The default from 1.35 on.
        self.kubectl("config", "set-cluster", "test", f"--server=https://127.0.0.1:{API_PORT}",
                     f"--certificate-authority={self.folder / 'apiserver.crt'}")
        self.kubectl("config", "set-credentials", "test", f"--token={token}")
        self.kubectl("config", "set-context", "test", "--cluster=test", "--user=test")
        self.kubectl("config", "use-context", "test")
        eventually("the API server", lambda: self.kubectl("get", "--raw=/readyz"))
        alone = (self.kubeconfig, "--leader-elect=false", "--secure-port=0")
        self.start("kube-scheduler", *alone)
        self.start("kube-controller-manager", *alone, "--controllers=statefulset,persistentvolume-binder,serviceaccount,disruption")

    def add_machine(self, name: str, zone: str) -> None:
        room = {"cpu": "8", "memory": "16Gi", "pods": "10"}
        node = {"kind": "Node", "metadata": {"name": name, "labels": {ZONE: zone, "kubernetes.io/hostname": name}},
                "status": {"capacity": room, "allocatable": room}}
        volume = {"kind": "PersistentVolume", "metadata": {"name": name},
                  "spec": {"capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}}
        self.kubectl("create", "-f", "-", text="\n".join(json.dumps({"apiVersion": "v1", **each}) for each in (node, volume)))

    def test_five_nodes_in_three_zones(self) -> None:
        servers = ",".join(f"127.0.0.1:{PORT + i}" for i in range(NODES))
        self.call(WEFT, "init", "--nodes", servers, "--dir", self.keys, "--set", "lanes=1")
        self.kubectl("create", "namespace", "weft")
        self.kubectl("label", "namespace", "weft", *(f"pod-security.kubernetes.io/{mode}=restricted" for mode in ("enforce", "warn")))
        self.kubectl("create", "secret", "generic", "weft", *(f"--from-file={file}" for file in [*self.keys.glob("node-*"), self.keys / "ca.pem"]))
        shipped = (HOME / "deploy/kubernetes.yaml").read_text()
        self.kubectl("apply", "--validate=strict", "-f", "-", text=shipped.replace("replicas: 3", f"replicas: {NODES}"))

        pods = eventually("every pod to have a machine", lambda: json.loads(self.kubectl("get", "pods", "-o=json"))["items"],
                          lambda pods: len({pod["spec"]["nodeName"] for pod in pods if "nodeName" in pod["spec"]}) == NODES)
        zones = [ZONES[int(pod["spec"]["nodeName"].split("-")[1])] for pod in pods]
        self.assertEqual(Counter(zones), Counter("aabbc"))

        environments = [self.run_pod(pod) for pod in pods]
        subprocess.run([WEFT, "init", "--config", self.folder / "weft-1/etc/weft/node.conf", "--running"], env=environments[0], check=True)
        status = (WEFT, "status", "--json", "--server", servers, "--tls-ca", self.keys / "ca.pem", "--token-file", self.keys / "admin.token")
        eventually("each node to be in its zone's rack", lambda: json.loads(self.call(*status)),
                   lambda report: report["ready"] and [node["rack"] for node in report["nodes"]] == zones)
        self.check_kafka(pods[0])

    def test_no_restart_takes_a_second_pod(self) -> None:
        self.kubectl("create", "namespace", "weft")
        self.kubectl("apply", "-f", HOME / "deploy/kubernetes.yaml")
        first = eventually("the pods", self.pod_ids, lambda ids: len(ids) == 3)
        for name in first:
            self.set_ready(name, name != "weft-1")
        self.kubectl("rollout", "restart", "statefulset/weft")
        eventually("the controller to see the change", lambda: json.loads(self.kubectl("get", "statefulset", "weft", "-o=json")),
                   lambda seen: seen["status"]["observedGeneration"] == seen["metadata"]["generation"])
        restart = subprocess.Popen([HOME / "deploy/restart-pods", "weft-3"], stderr=subprocess.PIPE, text=True,
                                   env={**os.environ, "KUBECONFIG": str(self.folder / "kubeconfig"), "KUBECACHEDIR": str(self.folder)})
        self.addCleanup(restart.communicate)
        self.addCleanup(restart.kill)
        assert restart.stderr
        self.assertIn("disruption budget", restart.stderr.readline())
        self.assertEqual(self.pod_ids(), first)

        self.set_ready("weft-1", True)
        eventually("the eviction", self.pod_ids, lambda ids: "weft-3" not in ids)
        self.end_pod("weft-3")
        eventually("a new pod", self.pod_ids, lambda ids: "weft-3" in ids)
        self.assertIsNone(restart.poll())
        self.set_ready("weft-3", True)
        self.assertEqual(restart.wait(60), 0)

    def pod_ids(self) -> dict[str, str]:
        """Of those that have a machine, and are not being deleted."""
        return {pod["metadata"]["name"]: pod["metadata"]["uid"] for pod in json.loads(self.kubectl("get", "pods", "-o=json"))["items"]
                if "nodeName" in pod["spec"] and "deletionTimestamp" not in pod["metadata"]}

    def set_ready(self, name: str, ready: bool) -> None:
        status = {"phase": "Running", "conditions": [{"type": "Ready", "status": str(ready)}]}
        self.kubectl("patch", "pod", name, "--subresource=status", "--type=merge", "-p", json.dumps({"status": status}))

    def end_pod(self, name: str) -> None:
        self.kubectl("delete", f"--raw=/api/v1/namespaces/weft/pods/{name}?gracePeriodSeconds=0")

    def run_pod(self, pod: dict) -> dict[str, str]:
        """Returns its environment."""
        (container,) = pod["spec"]["containers"]
        root = self.folder / pod["metadata"]["name"]
        node = int(root.name.split("-")[1])
        labels = pod["metadata"]["labels"]
        variables = {each["name"]: each.get("value") or labels[each["valueFrom"]["fieldRef"]["fieldPath"].split("'")[1]]
                     for each in container["env"]}
        secret = json.loads(self.kubectl("get", "secret", "weft", "-o=json"))["data"]
        (root / "etc/weft").mkdir(parents=True)
        for mount in container["volumeMounts"]:
            if mount["name"] == "settings":
                name = mount.get("subPath") or mount["subPathExpr"].replace("$(NODE)", variables["NODE"])
                Path(f"{root}{mount['mountPath']}").write_bytes(base64.b64decode(secret[name]))
        texts = [file.read_text() for file in (root / "etc/weft").iterdir()]
        self.assertEqual([text for text in texts if "PRIVATE KEY" in text], [(self.keys / f"node-{node}.key").read_text()])

        def moved(text: str) -> str:
            return text.replace("/etc/weft", f"{root}/etc/weft")

        environment = {**os.environ, **{name: moved(value) for name, value in variables.items()},
                       "PATH": f"{WEFT.parent}:{os.environ['PATH']}", "WEFT_DATA_DIR": str(root / "data"),
                       "WEFT_LISTEN": f"127.0.0.1:{PORT + node - 1}", "WEFT_KAFKA_PORT": str(KAFKA_PORT + node - 1)}
        self.start(*map(moved, container["command"]), environment=environment)
        return environment

    def check_kafka(self, pod: dict) -> None:
        port = self.kubectl("get", "service", "weft", '-o=jsonpath={.spec.ports[?(@.name=="kafka")].port}')
        self.assertIn({"name": "WEFT_KAFKA_PORT", "value": port}, pod["spec"]["containers"][0]["env"])
        options = ["security.protocol=SASL_SSL", f"ssl.ca.location={self.keys / 'ca.pem'}", "sasl.mechanism=PLAIN", "sasl.username=any",
                   f"sasl.password={(self.keys / 'admin.token').read_text().strip()}"]
        kcat = ("kcat", "-b", f"127.0.0.1:{KAFKA_PORT}", "-t", "greetings", *(f"-X{option}" for option in options))
        self.call(*kcat, "-P", text="hello\n")
        self.assertEqual(self.call(*kcat, "-C", "-c1"), "hello\n")


if __name__ == "__main__":
    unittest.main()
