"""Hosts in network namespaces, with real delay and loss between them. It needs root and iproute2.

Each host has one TUN device, and a process that forwards its packets to the others. Unlike netem,
that needs no kernel module, and unlike VDE's wirefilter, it drops no packet of a burst. If such a
process saturates its core, its queue looks like congestion to TCP.
"""

import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import struct
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from typing import NamedTuple

_TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x400454CA, 0x1, 0x1000
_NETWORK = (10, 77, 0)


class Host(NamedTuple):
    namespace: str  # also the name of its device
    address: str

    def build_command(self, *arguments):
        return ["ip", "netns", "exec", self.namespace, *map(str, arguments)]

    def run_command(self, *arguments, **options):
        command = self.build_command(*arguments)
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, **options).stdout

    def start_process(self, stack, *arguments, **options):
        process = stack.enter_context(subprocess.Popen(self.build_command(*arguments), **options))
        stack.callback(process.kill)
        return process


def build_call(module_name, function, *arguments):
    """Return the command that calls a module's function in a new process."""
    name = function.__name__
    return sys.executable, "-c", f"from {module_name} import {name}; {name}{arguments!r}"


@contextmanager
def create_hosts(round_trip_ms, bandwidths_mbit_per_s, loss_fraction=0.0):
    """Yield one host per row of the matrix. Packets are lost in both directions."""
    hosts = [
        Host(f"gact{os.getpid()}-{index}", ".".join(map(str, (*_NETWORK, index + 1))))
        for index in range(len(round_trip_ms))
    ]
    with ExitStack() as stack:
        devices = [
            _create_device(stack, *pair) for pair in zip(hosts, bandwidths_mbit_per_s, strict=True)
        ]
        for device, row_ms in zip(devices, round_trip_ms, strict=True):
            router = multiprocessing.get_context("fork").Process(
                target=_forward_packets, args=(device, devices, row_ms, loss_fraction)
            )
            router.start()
            stack.callback(router.join)
            stack.callback(router.kill)
        yield hosts


def _create_device(stack, host, bandwidth_mbit_per_s):
    name = host.namespace
    subprocess.run(["ip", "netns", "add", name], check=True)
    stack.callback(subprocess.run, ["ip", "netns", "delete", name], check=True)
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    stack.callback(os.close, device)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _IFF_TUN | _IFF_NO_PI))
    subprocess.run(["ip", "link", "set", name, "netns", name], check=True)
    for line in (
        "ip link set lo up",
        "sysctl net.ipv4.tcp_no_metrics_save=1",  # so that each new connection is cold
        f"ip address add {host.address}/24 dev {name}",
        f"ip link set {name} up txqueuelen 30000",
        f"tc qdisc add dev {name} root tbf rate {bandwidth_mbit_per_s}mbit burst 70kb limit 64mb",
    ):
        host.run_command(*line.split())
    return device


def _forward_packets(source, devices, round_trip_ms, loss_fraction):
    with suppress(PermissionError):
        os.nice(-15)  # on a busy machine, a late packet would look like congestion
    destinations = {bytes((*_NETWORK, index + 1)): index for index in range(len(devices))}
    held, sequence = [], itertools.count()
    while True:
        timeout_s = max(held[0][0] - time.monotonic(), 0) if held else None
        if select.select([source], [], [], timeout_s)[0]:
            packet = os.read(source, 2048)
            destination = destinations.get(packet[16:20])
            if destination is not None and random.random() >= loss_fraction:
                due_s = time.monotonic() + round_trip_ms[destination] / 2000
                heapq.heappush(held, (due_s, next(sequence), devices[destination], packet))
        while held and held[0][0] <= time.monotonic():
            os.write(*heapq.heappop(held)[2:])
