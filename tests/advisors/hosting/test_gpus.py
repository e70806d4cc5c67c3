"""Regular files stand for the device files, so no test needs a GPU."""

import pytest

from gact.advisors.hosting import gpus
from gact.errors import InputError
from tests.advisors.builders import create_command, write_files
from tests.advisors.hosting.test_sandbox import mechanisms, run_one_call  # noqa: F401

NAMES = ["kvm", "nvidia-modeset", "nvidia-uvm", "nvidia0", "nvidia1", "nvidiactl"]


@pytest.fixture
def device_directory(tmp_path_factory, monkeypatch):
    write_files(directory := tmp_path_factory.mktemp("devices"), dict.fromkeys(NAMES, ""))
    monkeypatch.setattr(gpus, "_DEVICE_DIRECTORY", directory)
    monkeypatch.delenv(gpus.VISIBLE_GPUS_VARIABLE, raising=False)
    return directory


@pytest.mark.usefixtures("mechanisms")
@pytest.mark.parametrize(("gpu_count", "expected"), [(0, [None]), (2, ["0,1", *NAMES[2:]])])
def test_sandbox_gets_the_gpus_and_no_other_device(tmp_path, device_directory, gpu_count, expected):
    source = f"""
import contextlib, os
names = []
for name in {NAMES}:
    with contextlib.suppress(OSError), open("{device_directory}/" + name):
        names.append(name)
read_call()
send_answer(os.environ.get("CUDA_VISIBLE_DEVICES"), *names)
"""
    assert run_one_call(tmp_path, gpu_count=gpu_count, **create_command(source)) == expected


@pytest.mark.usefixtures("device_directory")
def test_replicas_take_the_visible_gpus_in_turn(monkeypatch):
    assert [gpus.select_gpus(1, index) for index in range(3)] == ["0", "1", "0"]
    monkeypatch.setenv(gpus.VISIBLE_GPUS_VARIABLE, "4,5,6,7")
    assert [gpus.select_gpus(2, index) for index in range(2)] == ["4,5", "6,7"]
    with pytest.raises(InputError, match=r"advisor\.gpu_count = 5, but .* has 4"):
        gpus.select_gpus(5, 0)


@pytest.mark.parametrize(
    ("text", "expected"), [("-1", []), ("2,-1,3", ["2"]), ("GPU-8f, MIG-a1", ["GPU-8f", "MIG-a1"])]
)
def test_invalid_entry_hides_the_remaining_gpus(monkeypatch, text, expected):
    monkeypatch.setenv(gpus.VISIBLE_GPUS_VARIABLE, text)
    assert gpus.list_gpu_ids() == expected
