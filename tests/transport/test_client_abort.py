import time
from unittest.mock import Mock

from gact.client.network import NetworkDriver
from gact.core.environment import NEVER
from gact.transport.clock import Clock
from tests.transport.support import build_message, run_in_event_loop, start_node, wait_until


@run_in_event_loop
async def test_client_aborts_an_upload_and_connects_again(directory, listeners):
    node = await start_node(directory, listeners, 0)
    logic, clock = Mock(deadline_us=NEVER), Clock(time.time_ns())
    driver = NetworkDriver(logic, directory, {0: None}, clock, Mock())
    transport = driver._transports[0]
    transport.send(0, build_message(1))
    await node.received.get()
    node.pause_reading()
    transport.send(0, build_message(2, 2 << 20))
    await wait_until(lambda: driver.measure_transfers(0, 0)[0])
    driver.abort_connection(0, 0)
    node.resume_reading()
    await wait_until(lambda: node.connection_count == 0)
    transport.send(0, build_message(3))
    assert (await node.received.get())[1].index == 3
