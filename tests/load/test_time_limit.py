from unittest.mock import Mock

from gact.load.process import _TimeLimitedLoad


def test_first_event_at_the_time_limit_closes_the_connections_and_none_is_handled():
    generator, close_driver = Mock(deadline_us=5), Mock()
    load = _TimeLimitedLoad(generator, 100, close_driver)
    generator.deadline_us = 120
    assert load.handle_reply(99, 0, "reply") is generator.handle_reply.return_value
    assert (load.deadline_us, close_driver.call_count) == (120, 0)
    assert (load.handle_reply(100, 0, "reply"), load.handle_timer(120)) == (None, None)
    assert (len(generator.method_calls), close_driver.call_count) == (1, 1)
