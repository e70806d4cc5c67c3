"""The table of the objects that the kernel refers to by id."""

from gact.runtime.sim.hardware import create_kernel
from gact.runtime.sim.objects import ObjectTable
from tests.runtime.sim.runs import build_spec


def test_collection_keeps_the_named_objects_and_reuses_the_other_ids():
    objects = ObjectTable(create_kernel(build_spec()))
    capacity, kept_ids = len(objects.items), {}
    for cycle in range(5):
        submit_ids = objects.allocate_ids(capacity).tolist()
        new_ids = {(cycle, index): objects.intern_object((cycle, index)) for index in range(900)}
        used_ids = [*submit_ids, *new_ids.values(), *kept_ids.values()]
        assert len(set(used_ids)) == len(used_ids)
        kept_ids |= dict(list(new_ids.items())[::100])
        live_items = objects.collect_garbage(kept_ids.values())
        assert objects.ids == kept_ids
        assert [objects.items[object_id] for object_id in kept_ids.values()] == list(kept_ids)
        assert {item for item in objects.items if type(item) is tuple} == set(kept_ids)
        assert set(live_items[2:]) == set(kept_ids)
    assert len(objects.items) == 2 * capacity


def test_costs_replace_the_whole_record_of_a_reused_id():
    kernel = create_kernel(build_spec())
    objects = ObjectTable(kernel)
    object_id, records = objects.add_object("message"), kernel.arrays.objects
    records[object_id] = (9,) * len(records.dtype.names)
    objects.set_costs(object_id, size_bytes=100, cost_us=7, is_bulk=True, is_share=True)
    values = {name: records[name][object_id] for name in records.dtype.names}
    expected = {"size_bytes": 100, "cost_us": 7, "is_bulk": 1, "holder_count": 1}
    assert values == dict.fromkeys(values, 0) | expected
