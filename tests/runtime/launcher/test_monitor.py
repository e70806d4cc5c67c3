import os

from gact.runtime.launcher.monitor import HostMonitor, SampledNode, measure_disk_usage


def test_sample_measures_a_process_and_its_directory(tmp_path):
    (tmp_path / "segment").write_bytes(os.urandom(1 << 20))
    monitor = HostMonitor()
    first, sample, last = (
        monitor.take_sample(
            0, [SampledNode(os.getpid(), tmp_path, sync_wait_ns)], sync_wait_ns / 1e9
        )
        for sync_wait_ns in (10**9, 2 * 10**9, 2 * 10**9)
    )
    assert first.node_sync_fraction == last.node_sync_fraction == 0 < sample.node_sync_fraction
    assert 1 << 20 <= sample.node_disk_bytes < 2 << 20
    assert sample.node_memory_bytes > 1 << 20
    assert last.used_core_count == 0 < sample.used_core_count


def test_disk_usage_skips_a_file_that_was_just_deleted(tmp_path):
    (tmp_path / "kept").write_bytes(b"x" * 8192)
    expected_bytes = measure_disk_usage(tmp_path)
    (tmp_path / "deleted").symlink_to("missing")  # listed, but `stat` finds nothing
    assert measure_disk_usage(tmp_path) == expected_bytes > 0
