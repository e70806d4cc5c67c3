"""Selects the NVIDIA GPUs of an advisor's process."""

import os
import re
from itertools import takewhile
from pathlib import Path

from gact.errors import InputError

VISIBLE_GPUS_VARIABLE = "CUDA_VISIBLE_DEVICES"
_GPU_ID = re.compile(r"\d+|(GPU|MIG)-.+")  # CUDA ignores an invalid entry, and all later ones
_DEVICE_DIRECTORY = Path("/dev")
_CONTROL_DEVICES = ("nvidiactl", "nvidia-uvm", "nvidia-uvm-tools")


def list_gpu_ids() -> list[str]:
    """Return those that this process may use. Slurm restricts them through the variable."""
    if (text := os.environ.get(VISIBLE_GPUS_VARIABLE)) is not None:
        return list(takewhile(_GPU_ID.fullmatch, map(str.strip, text.split(","))))
    return list(map(str, range(len(_list_gpu_devices()))))


def select_gpus(gpu_count: int, replica_index: int) -> str:
    """Return the value of the variable. Replicas share GPUs only if there are too few."""
    ids = list_gpu_ids()
    if len(ids) < gpu_count:
        raise InputError(
            f"advisor.gpu_count = {gpu_count}, but {os.uname().nodename} has {len(ids)} usable "
            "NVIDIA GPUs"
        )
    start = replica_index * gpu_count
    return ",".join(ids[index % len(ids)] for index in range(start, start + gpu_count))


def list_device_paths() -> tuple[str, ...]:
    """Return the device files that CUDA opens. It numbers the GPUs by those that it can open."""
    paths = (*(_DEVICE_DIRECTORY / name for name in _CONTROL_DEVICES), *_list_gpu_devices())
    return tuple(str(path) for path in paths if path.exists())


def _list_gpu_devices() -> list[Path]:
    return sorted(_DEVICE_DIRECTORY.glob("nvidia[0-9]*"))
