"""Builds the pure node of a live cluster, for its process and for replay."""

from gact.faults.byzantine.build import LogicFactory
from gact.node.interface import NodeInterface
from gact.node.node import Node
from gact.replication.shared import SharedWork
from gact.runtime.submit_waits import list_submit_waits_us
from gact.spec.experiment import ExperimentSpec
from gact.transport.membership import ClusterDirectory


def create_node(
    spec: ExperimentSpec, directory: ClusterDirectory, shared: SharedWork, node_id: int
) -> NodeInterface:
    logic = LogicFactory(spec, shared).get_logic(node_id)
    wait_us = list_submit_waits_us(spec, shared.config).item(node_id)
    return Node(node_id, logic, directory.load_private_keys(node_id), wait_us)
