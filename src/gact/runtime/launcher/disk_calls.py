"""Calls that a hung volume may block for good, without blocking their caller."""

from collections.abc import Callable, Iterable
from concurrent.futures import Future, wait
from threading import Thread
from typing import TypeVar

_Key = TypeVar("_Key")
_Result = TypeVar("_Result")


def call_in_threads(
    function: Callable[[_Key], _Result], keys: Iterable[_Key], timeout_s: float
) -> dict[_Key, Future[_Result]]:
    """Return once each call is done, or after `timeout_s`.

    An executor would not do, because the interpreter's exit waits for its threads.
    """

    def run_call(key: _Key) -> None:
        try:
            futures[key].set_result(function(key))
        except Exception as error:
            futures[key].set_exception(error)

    futures: dict[_Key, Future[_Result]] = {key: Future() for key in keys}
    for key in futures:
        Thread(target=run_call, args=(key,), daemon=True).start()
    wait(futures.values(), timeout_s)
    return futures
