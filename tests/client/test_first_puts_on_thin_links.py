import asyncio
from contextlib import AsyncExitStack

import pytest

import gact
from tests.support.standing import run_command, stop_on_exit

pytestmark = pytest.mark.live
SESSION_COUNT = 500
SESSION_DEADLINE_S = 85.5


def test_first_puts_of_many_clients_on_thin_links_meet_the_session_deadline(tmp_path):
    async def put_values(directory):
        async with AsyncExitStack() as stack:
            clients = [
                await stack.enter_async_context(
                    gact.AsyncClient(directory, timeout_s=SESSION_DEADLINE_S)
                )
                for _ in range(SESSION_COUNT)
            ]
            puts = (client.put(b"key", bytes(50)) for client in clients)
            return await asyncio.gather(*puts, return_exceptions=True)

    settings = [
        f"--set=load.session_count={SESSION_COUNT}",
        "--set=network.bandwidth_mbit_per_s=0.25",
        "--set=network.ingress_mbit_per_s=0.25",
    ]
    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "up", "--advisor=none", *settings)
        assert asyncio.run(put_values(directory)).count(None) == SESSION_COUNT
