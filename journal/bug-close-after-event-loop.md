# `AsyncClient.close()` raised after its event loop had ended

**Found by** a model's independent test of clients' histories.

**Symptom.** `asyncio.run(client.put(...)); asyncio.run(client.close())` raised "Event loop is closed", and the session stayed locked.

**Cause.** Aborting an asyncio transport, cancelling a task and failing a future each schedule a callback in their loop.

**Fix.** If the loop is closed, the client schedules nothing and shuts its sockets down directly.

**Test.** `test_close_after_the_event_loop_has_ended`.

**Cost.** None for other closes. After this one, the sockets' descriptors stay allocated until the client is garbage-collected.
