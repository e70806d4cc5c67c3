"""A standing cluster on one or more loopback hosts, each with its own copy of the directory."""

import json
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

from tests.audit.cli import run_gact


class Deployment:
    """`python` is the interpreter whose installation of gact runs the nodes and the clients."""

    def __init__(self, directory, host_count=1, python=sys.executable):
        self.python = self.first_python = python
        self.directory = directory  # the clients', and also the host's if there is only one
        self.host_directories = {
            address: directory.with_name(address) if host_count > 1 else directory
            for address in list_addresses(host_count)
        }

    def create_cluster(self, spec_path):
        options = "--directory", self.directory, "--spec", spec_path
        if len(self.host_directories) == 1:
            run_gact("cluster", "up", *options, python=self.python)
            return
        run_gact("cluster", "create", *options, python=self.python)
        for address in self.host_directories:
            self.install_host(address)
        has_option = "--first-start" in run_gact("cluster", "up", "-h", python=self.python).stdout
        self.run_on_all_hosts("up", *(["--first-start"] if has_option else []))

    def install_host(self, address):
        """Give the stopped host a fresh copy of the directory that `create` wrote."""
        directory = self.host_directories[address]
        if directory.exists():
            shutil.rmtree(directory)
        shutil.copytree(self.directory, directory)

    def run_on_host(self, address, command, *arguments, allowed_statuses=(0,)):
        options = "--directory", self.host_directories[address], "--host", address
        arguments = "cluster", command, *options, *arguments
        return run_gact(*arguments, allowed_statuses=allowed_statuses, python=self.python)

    def run_on_all_hosts(self, *arguments, **options):
        with ThreadPoolExecutor(len(self.host_directories)) as executor:
            futures = {
                address: executor.submit(self.run_on_host, address, *arguments, **options)
                for address in self.host_directories
            }
        return {address: future.result() for address, future in futures.items()}

    def read_first_version(self):
        """Return (major, minor) of the release that created the cluster."""
        version = run_gact("--version", python=self.first_python).stdout.split()[-1]
        return tuple(map(int, version.split(".")[:2]))

    def read_status(self):
        """Return the rows of `gact cluster status`, each with its host's address."""
        return [
            row | {"host": address}
            for address, result in self.run_on_all_hosts("status", "--json").items()
            for row in json.loads(result.stdout)
        ]


def list_addresses(host_count):
    return [f"127.0.0.{index + 1}" for index in range(host_count)]
