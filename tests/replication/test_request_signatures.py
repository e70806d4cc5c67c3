from unittest.mock import Mock

from msgspec.structs import replace

from gact.replication.request_signatures import RequestVerifier
from tests.support.scripted_network import ScriptedNetwork


def build_requests(count):
    network = ScriptedNetwork()
    requests = [network.build_request(index % 2) for index in range(count)]
    verify = network.scheme.verify = Mock(wraps=network.scheme.verify)
    return RequestVerifier(network.config, network.scheme), verify, requests


def test_first_forged_request_is_found_even_after_its_genuine_copy():
    verifier, _, requests = build_requests(5)
    forged = [replace(request, signature=bytes(8)) for request in requests]
    for index in [*range(5), *range(5)]:
        assert verifier.find_forged_request(requests[:index] + forged[index:]) == index
    assert verifier.find_forged_request(requests) == -1
    assert verifier.find_forged_request(forged) == 0


def test_decoded_copy_is_not_verified_again_until_its_generation_is_dropped():
    verifier, verify, requests = build_requests(5000)
    for start in range(0, len(requests), 100):
        assert verifier.find_forged_request(requests[start : start + 100]) == -1
    assert verifier.find_forged_request([replace(item) for item in requests[-2000:]]) == -1
    assert verify.call_count == len(requests)
    assert verifier.find_forged_request(requests[:1]) == -1
    assert verify.call_count == len(requests) + 1
