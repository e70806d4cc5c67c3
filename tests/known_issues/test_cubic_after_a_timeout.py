import pytest

from gact.core import tcp_model

ROUND_TRIP_US, RETRANSMIT_TIMEOUT_US = 100_000, 200_000


def measure_transfer_us(connection, size_bytes, start_us, outage_us):
    fault = ROUND_TRIP_US, 1.0, start_us + outage_us
    path = ROUND_TRIP_US, 0.0, *fault, RETRANSMIT_TIMEOUT_US, 10**7
    times_us = start_us, 1000, start_us + 1000
    end_us = tcp_model.send_message(connection, tcp_model.CUBIC, path, size_bytes, *times_us, 1)
    return end_us - start_us


@pytest.mark.xfail(strict=True, reason="the model treats a timeout like any other loss")
def test_window_starts_slowly_after_a_retransmission_timeout():
    """RFC 9438, section 4.8. From ten segments, 2 MiB take seven flights."""
    connection, now_us = tcp_model.ConnectionState(), 0
    while connection.window_bytes < tcp_model.MAX_WINDOW_BYTES:
        now_us += measure_transfer_us(connection, tcp_model.MAX_WINDOW_BYTES, now_us, 0)
        now_us += ROUND_TRIP_US
    duration_us = measure_transfer_us(connection, 2 << 20, now_us, ROUND_TRIP_US // 2)
    assert duration_us >= RETRANSMIT_TIMEOUT_US + 7 * ROUND_TRIP_US
