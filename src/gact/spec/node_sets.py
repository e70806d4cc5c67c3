"""Node sets: comma-separated terms that select node ids."""

import re
from collections.abc import Iterable, Sequence
from functools import lru_cache

from msgspec import Struct

from gact.spec.draws import create_generator, draw_nodes
from gact.spec.round_trips import suggest_region

_ID_RANGE = re.compile(r"([0-9]{1,9})(?:\s*-\s*([0-9]{1,9})(?:\s*/\s*([0-9]{1,9}))?)?")
_PERCENTAGE = r"([0-9]{1,3}(?:\.[0-9]{1,6})?)\s*%"
_UNITS_PER_PERCENT = 10**6  # exact for the six decimals of `_PERCENTAGE`
_PERCENTAGE_RANGE = re.compile(rf"{_PERCENTAGE}\s*-\s*{_PERCENTAGE}")
_COUNT = re.compile(rf"(last:\s*)?(?:f([+-][0-9]{{1,9}})?|{_PERCENTAGE})")
_SYNTAX = (
    'expected "all", ids and ranges such as "0-9,20,30-90/3", "f", "f+1", "20%", "20%-40%", '
    '"last:f", "last:20%", "random:20%", "random:f", "random:7" or "region:NAME"'
)
_RANDOM_COUNT = re.compile(rf"random:\s*(?:f([+-][0-9]{{1,9}})?|{_PERCENTAGE}|([0-9]{{1,9}}))")


class NodeSets(Struct, frozen=True):
    """All on which the meaning of a node set depends. Each method raises ValueError."""

    seed: int
    node_count: int
    f: int
    regions: tuple[str, ...] = ()
    node_regions: tuple[int, ...] = ()

    def parse(self, text: str) -> tuple[frozenset[int], int]:
        """Return the nodes that `text` names, and how many others the seed has to draw."""
        nodes, drawn_count = self._split_terms(text)
        return frozenset(nodes), drawn_count

    def resolve(self, text: str) -> tuple[int, ...]:
        """Return the sorted ids. Equal texts get equal draws."""
        nodes, drawn_count = self._split_terms(text)
        if not drawn_count:
            return nodes
        generator = create_generator(self.seed, "nodes", text)
        return draw_nodes(generator, self.node_count, nodes, drawn_count)

    def resolve_disjoint(
        self, texts: Sequence[str], *labels: str | int
    ) -> tuple[tuple[int, ...], ...]:
        """Resolve the sets of one list, which `labels` name.

        A draw avoids the earlier draws, and the nodes that later sets would take from it.
        """
        parts = [self._split_terms(text) for text in texts]
        drawn_nodes, results = set[int](), []
        for index, (nodes, drawn_count) in enumerate(parts):
            if drawn_count:
                used = drawn_nodes.union(*(later for later, _ in parts[index + 1 :]))
                generator = create_generator(self.seed, *labels, index)
                nodes = draw_nodes(generator, self.node_count, nodes, drawn_count, used)
                drawn_nodes.update(nodes)
            results.append(nodes)
        return tuple(results)

    def _split_terms(self, text: str) -> tuple[tuple[int, ...], int]:
        settings = self.node_count, self.f, self.regions, self.node_regions
        if "random:" not in text or text.removeprefix("region:") in self.regions:
            return resolve_node_set(text, *settings), 0
        matches = [(x, _RANDOM_COUNT.fullmatch(x.strip())) for x in text.split(",")]
        terms = [term for term, match in matches if not match]
        nodes = resolve_node_set(",".join(terms), *settings) if terms else ()
        counts = [self._count_drawn_nodes(match) for _, match in matches if match]
        if min(counts) < 0 or sum(counts) > self.node_count - len(nodes):
            raise ValueError(
                f"it draws {min(counts) if min(counts) < 0 else sum(counts)} nodes; expected 0 to "
                f"{self.node_count - len(nodes)}"
            )
        return nodes, sum(counts)

    def _count_drawn_nodes(self, match: re.Match[str]) -> int:
        if match[2]:
            return _count_nodes(match[2], self.node_count)
        return int(match[3]) if match[3] else self.f + int(match[1] or 0)


@lru_cache(maxsize=256)
def resolve_node_set(
    text: str,
    node_count: int,
    f: int,
    regions: tuple[str, ...] = (),
    node_regions: tuple[int, ...] = (),
) -> tuple[int, ...]:
    """Return the sorted ids, or raise ValueError. `node_regions` defaults to a round-robin."""
    mask = 0
    is_one_region = text.startswith("region:") and text.removeprefix("region:") in regions
    for term in [text] if is_one_region else dict.fromkeys(map(str.strip, text.split(","))):
        mask |= _resolve_term(term, node_count, f, regions, node_regions)
    return tuple(map(re.Match.start, re.finditer("1", f"{mask:b}"[::-1])))


def format_node_set(nodes: Iterable[int]) -> str:
    """Return the node set that lists `nodes` as ids and ranges."""
    ranges: list[list[int]] = []
    for node in sorted(set(nodes)):
        if ranges and ranges[-1][1] == node - 1:
            ranges[-1][1] = node
        else:
            ranges.append([node, node])
    return ",".join(str(first) if first == last else f"{first}-{last}" for first, last in ranges)


def _resolve_term(
    term: str, node_count: int, f: int, regions: tuple[str, ...], node_regions: tuple[int, ...]
) -> int:
    """Return a bit mask, so that a term's cost does not grow with the nodes that it selects."""
    if term == "all":
        return _build_mask(0, node_count)
    if term.startswith("region:"):
        name = term.removeprefix("region:").strip()
        if name not in regions:
            raise ValueError(f"unknown region {name!r}; {suggest_region(name, regions)}")
        if not node_regions:
            return _build_mask(regions.index(name), node_count, len(regions))
        return _build_region_masks(node_regions).get(regions.index(name), 0)
    if match := _ID_RANGE.fullmatch(term):
        first, last, step = int(match[1]), int(match[2] or match[1]), int(match[3] or 1)
        if first > last or step == 0:
            raise ValueError(f"range {term!r}: expected FIRST-LAST/STEP, FIRST <= LAST, STEP >= 1")
        if last >= node_count:
            raise ValueError(f"unknown node id {last}; expected ids from 0 to {node_count - 1}")
        return _build_mask(first, last + 1, min(step, node_count))
    if match := _PERCENTAGE_RANGE.fullmatch(term):
        if float(match[1]) > float(match[2]):
            raise ValueError(f"range {term!r}: expected the smaller percentage first")
        return _build_mask(_count_nodes(match[1], node_count), _count_nodes(match[2], node_count))
    if match := _COUNT.fullmatch(term):
        count = _count_nodes(match[3], node_count) if match[3] else f + int(match[2] or 0)
        if not 0 <= count <= node_count:
            raise ValueError(f"{term!r} is {count} nodes; expected 0 to {node_count}")
        return _build_mask(node_count - count, node_count) if match[1] else _build_mask(0, count)
    raise ValueError(f"invalid node set term {term[:100]!r}; {_SYNTAX}")


@lru_cache(maxsize=16)
def _build_region_masks(node_regions: tuple[int, ...]) -> dict[int, int]:
    masks: dict[int, int] = {}
    for node, region in enumerate(node_regions):
        masks[region] = masks.get(region, 0) | 1 << node
    return masks


def _build_mask(start: int, stop: int, step: int = 1) -> int:
    """Return the bits of `range(start, stop, step)`, which are a geometric series."""
    return ((1 << step * len(range(start, stop, step))) - 1) // ((1 << step) - 1) << start


def _count_nodes(percentage: str, node_count: int) -> int:
    """Round down, except that a positive percentage is at least one node."""
    value = round(float(percentage) * _UNITS_PER_PERCENT)
    if value > 100 * _UNITS_PER_PERCENT:
        raise ValueError(f"{percentage}%: expected a percentage from 0 to 100")
    return max(value * node_count // (100 * _UNITS_PER_PERCENT), 1 if value else 0)
