"""Measures the disk under a run: what it can take, what it is given, and how large the files grow."""
import contextlib
import json
import os
import subprocess
from pathlib import Path

from . import cluster

WRITERS = 6
SECTOR_BYTES = 512


def synced_rates(parent: Path, total_bytes: int, seconds: int, direct: bool) -> dict[str, int]:
    """Bytes a second from writers that sync each MiB: while they make files of that size in all, and then over them."""
    rates = {}
    with cluster.scratch(parent) as folder:
        for kind, extra in (("appending", ["--create_on_open=1", "--fallocate=none"]),
                            ("overwriting", ["--time_based", f"--runtime={seconds}", "--invalidate=0"])):
            output = subprocess.check_output(
                ["fio", "--name=synced", f"--directory={folder}", "--rw=write", "--bs=1M", "--fdatasync=1",
                 f"--numjobs={WRITERS}", f"--size={max(1, total_bytes // WRITERS >> 20)}M", f"--direct={int(direct)}",
                 "--refill_buffers", "--group_reporting", "--output-format=json", *extra], text=True)
            rates[kind] = json.loads(output[output.index("{"):])["jobs"][0]["write"]["bw_bytes"]
    return rates


def has_device(folder: Path) -> bool:
    """False on tmpfs."""
    return statistics_file(folder).exists()


def statistics_file(folder: Path) -> Path:
    folder.mkdir(parents=True, exist_ok=True)
    device = folder.stat().st_dev
    return Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")


def traffic(folder: Path) -> dict[str, int]:
    """The bytes that the folder's whole device has read and written so far."""
    fields = statistics_file(folder).read_text().split() if has_device(folder) else [0] * 7
    return {"read": int(fields[2]) * SECTOR_BYTES, "written": int(fields[6]) * SECTOR_BYTES}


def files_bytes(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += Path(parent, name).stat().st_blocks * SECTOR_BYTES
    return total
