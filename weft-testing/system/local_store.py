"""MinIO on the loopback, as the archive of a local cluster of three nodes."""
import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

WEFT = str(Path(__file__).resolve().parents[2] / "bin/weft")
KEY, SECRET = "weft-test", "weft-test-secret"


def environment(port: int) -> dict[str, str]:
    """With fixed keys and a fixed region, no client looks for them at a cloud's metadata address."""
    inherited = {name: value for name, value in os.environ.items()
                 if not name.startswith(("AWS_", "MINIO_")) and not name.lower().endswith("_proxy")}
    return inherited | {
        "AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET, "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
        "MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off",
        "WEFT_SERVER": ",".join(f"127.0.0.1:{port + i}" for i in range(3))}


def use_tls(folder: Path) -> str:
    """Has the store in this folder serve TLS. Returns the options with which a JVM trusts it."""
    certs = folder / "certs"
    certs.mkdir()
    for command in ("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=store -addext subjectAltName=IP:127.0.0.1 -keyout private.key -out public.crt",
                    f"keytool -importcert -noprompt -file public.crt -keystore trusted.p12 -storepass {SECRET}"):
        subprocess.run(command.split(), cwd=certs, check=True, capture_output=True)
    return f"-Djavax.net.ssl.trustStore={certs}/trusted.p12 -Djavax.net.ssl.trustStorePassword={SECRET}"


def start_store(env: dict[str, str], folder: Path, port: int) -> subprocess.Popen[bytes]:
    """It has one bucket, named `bucket`."""
    (folder / "store/bucket").mkdir(parents=True, exist_ok=True)
    return subprocess.Popen(["minio", "server", "--quiet", f"--address=127.0.0.1:{port}", f"--certs-dir={folder}/certs", f"{folder}/store"], env=env)


def weft(env: dict[str, str], *arguments: str) -> str:
    return subprocess.run([WEFT, *arguments], env=env, check=True, stdout=subprocess.PIPE, text=True, timeout=300).stdout


def await_local_start(env: dict[str, str], share: float) -> dict[str, Any]:
    """Returns the status once this share of the log has left the brokers' disks."""
    deadline = time.monotonic() + 180
    while (status := json.loads(weft(env, "status", "--json")))["local_start"] < share * status["end"]:
        assert time.monotonic() < deadline, status
        time.sleep(0.5)
    return status
