"""Turns a campaign file into its list of experiments."""

import re
from collections.abc import Callable, Mapping
from contextlib import suppress
from fractions import Fraction
from functools import cache
from math import ceil, inf
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct, field
from msgspec.structs import asdict, replace

from gact.advisors.hosting.copies import AdvisorCopier
from gact.campaign.definition import CampaignSpec, EntrySpec, expand_entry
from gact.campaign.layout import PLAN_BACKUP_FILE, PLAN_FILE
from gact.campaign.limits import remove_limits
from gact.errors import GactError, InputError
from gact.evidence.documents import SealedDocument, read_document, write_document
from gact.evidence.manifest import get_versions
from gact.evidence.upgrades import upgrade_spec_table
from gact.experiment.identity import compute_input_digest
from gact.spec.advisor_consent import require_advisor_consent
from gact.spec.experiment import ExperimentSpec, Runtime, build_control_spec
from gact.spec.guard import GuardSpec
from gact.spec.loading import (
    build_experiment,
    override_experiment_table,
    read_experiment_table,
    read_table,
    require_result_consent,
)
from gact.spec.output_directories import is_inside_result
from gact.spec.overrides import get_value
from gact.spec.redaction import is_argv_key
from gact.spec.schema import Table, convert_table

FULL_GUARD = "full"
_MAX_SLUG_LENGTH = 72


class PlannedExperiment(Struct, kw_only=True):
    id: str  # the name of its directory
    name: str
    runtime: Runtime
    labels: dict[str, str] = field(default_factory=dict)
    parameters: dict[str, str] = field(default_factory=dict)  # its case and sweep values, as text
    timeout_s: float | None = None
    spec: ExperimentSpec | None = None  # None: it is invalid, and `error` says why
    error: str | None = None
    input_digest: str = ""
    advisor_digest: str = ""
    control_id: str = ""  # equal for experiments that share a control run
    is_replayed: bool = False

    @property
    def guard_label(self) -> str:
        """FULL_GUARD, or the name of the ablation."""
        guard = self.spec.guard if self.spec else GuardSpec()
        disabled_rules = ", ".join(guard.disabled_rules)
        return f"{guard.level} without {disabled_rules}" if disabled_rules else guard.level

    @property
    def is_ablation(self) -> bool:
        return self.guard_label != FULL_GUARD


class CampaignPlan(SealedDocument, kw_only=True):
    format_version: int = 4
    name: str
    code_digest: str
    retry_count: int
    experiments: list[PlannedExperiment]
    has_controls: bool = True
    # Only in the stored form: each distinct embedded file, by the name that replaces it in `spec`.
    data_urls: dict[str, str] = field(default_factory=dict)

    @classmethod
    def upgrade_table(cls, table: dict[str, Any], version: int) -> None:
        for experiment in table["experiments"]:
            if experiment["spec"] is not None:
                upgrade_spec_table(experiment["spec"])


def write_plan(directory: Path, plan: CampaignPlan) -> None:
    """Write two copies, because neither the report nor a resumption is possible without one."""
    names: dict[str, str] = {}
    plan = _replace_data(plan, lambda url: names.setdefault(url, f"data-{len(names)}"))
    plan = replace(plan, data_urls={name: url for url, name in names.items()})
    for name in (PLAN_FILE, PLAN_BACKUP_FILE):
        write_document(directory / name, plan)


def read_plan(directory: Path) -> CampaignPlan:
    try:
        return _read_plan_file(directory / PLAN_FILE)
    except GactError:
        with suppress(GactError):
            return _read_plan_file(directory / PLAN_BACKUP_FILE)
        raise


def _read_plan_file(path: Path) -> CampaignPlan:
    """Experiments with equal data share one string, also if an earlier format repeats it."""
    plan = read_document(path, CampaignPlan)
    urls = plan.data_urls
    return _replace_data(replace(plan, data_urls={}), lambda name: urls.setdefault(name, name))


def _replace_data(plan: CampaignPlan, convert: Callable[[str], str]) -> CampaignPlan:
    def convert_spec(spec: ExperimentSpec) -> ExperimentSpec:
        if url := spec.load.rate_file:
            spec = replace(spec, load=replace(spec.load, rate_file=convert(url)))
        if url := spec.network.round_trip_file:
            spec = replace(spec, network=replace(spec.network, round_trip_file=convert(url)))
        if url := spec.network.node_file:
            spec = replace(spec, network=replace(spec.network, node_file=convert(url)))
        return spec

    experiments = [
        replace(item, spec=item.spec and convert_spec(item.spec)) for item in plan.experiments
    ]
    return replace(plan, experiments=experiments)


def load_campaign(
    path: str | Path,
    overrides: Mapping[str, Any] | None = None,
    runtime: Runtime | None = None,
    control: bool = True,
) -> CampaignPlan:
    """Read a campaign file. `overrides` and `runtime` take precedence in every experiment.

    With `control=False` it has no control runs.
    A malformed campaign file raises InputError. An invalid experiment only gets an `error`.
    """
    path = Path(path)
    table = read_table(path)
    experiment_keys = set(ExperimentSpec.__struct_fields__) - {"name"}
    if "experiments" not in table and table.keys() & experiment_keys:
        raise InputError(
            f"{path}: it is an experiment file, for `gact run`; "
            "expected a campaign file with at least one [[experiments]] table"
        )
    campaign = convert_table(table, CampaignSpec, str(path))
    read_cached_table, copier = cache(read_experiment_table), AdvisorCopier()
    is_from_result = is_inside_result(path)
    experiments: list[PlannedExperiment] = []
    for entry_index, entry in enumerate(campaign.experiments):
        source = f"{path}: experiments[{entry_index}]"
        name_override = {"name": entry.name} if entry.name else {}
        for parameters in expand_entry(entry, source, len(experiments)):
            experiment = PlannedExperiment(
                id="",
                name=entry.name or Path(entry.file or "experiment").stem,
                runtime=runtime or entry.runtime or campaign.runtime,
                labels=entry.labels,
                parameters={
                    key: _format_parameter(value)
                    for key, value in parameters.items()
                    if key != "name"
                },
                timeout_s=entry.timeout_s or campaign.timeout_s,
            )
            layers = [campaign.overrides, name_override, entry.overrides, parameters, overrides]
            try:
                stored, label, directory = _read_entry(
                    entry, path.parent, source, read_cached_table
                )
                table = override_experiment_table(stored, layers, label)
                for key in experiment.parameters:  # a later layer may have replaced its value
                    value = get_value(table, key)
                    # A table was merged with unswept values, which may be secret.
                    if not isinstance(value, dict):
                        experiment.parameters[key] = _format_parameter(value)
                spec = build_experiment(table, label, directory, is_from_result=is_from_result)
                if is_from_result:
                    require_advisor_consent(spec.advisor, asdict(spec.advisor), path)
                elif entry.file:
                    require_result_consent(spec, stored, path.parent / entry.file)
                _assign_spec(experiment, spec, copier.compute_digest(spec.advisor))
            except InputError as error:
                experiment.error = str(error)
            experiment.id = build_experiment_id(len(experiments), experiment)
            experiments.append(experiment)
    _select_replays(experiments, campaign.replay_fraction)
    return CampaignPlan(
        name=campaign.name,
        code_digest=get_versions().code_digest,
        retry_count=campaign.retry_count,
        experiments=experiments,
        has_controls=control,
    )


def refresh_digests(plan: CampaignPlan, copier: AdvisorCopier, directory: Path) -> CampaignPlan:
    """Return `plan` with the digests of the files that `copier` will copy into `directory`."""
    experiments = [replace(experiment) for experiment in plan.experiments]
    for experiment in experiments:
        if spec := experiment.spec:
            _assign_spec(experiment, spec, copier.compute_digest(spec.advisor, directory))
    return replace(plan, experiments=experiments)


def _read_entry(
    entry: EntrySpec,
    directory: Path,
    source: str,
    read_cached_table: Callable[[Path], Table],
) -> tuple[Table, str, Path]:
    """Return its table, its name in errors, and the directory at which its paths start."""
    table: Table = {}
    if entry.file is not None:
        path = directory / entry.file
        table = {"name": path.stem} | read_cached_table(path)
        directory, source = path.parent, f"{source} ({entry.file})"
    return table, source, directory


def _assign_spec(experiment: PlannedExperiment, spec: ExperimentSpec, advisor_digest: str) -> None:
    experiment.advisor_digest = advisor_digest
    inputs, runtime = remove_limits(spec), experiment.runtime
    experiment.input_digest = compute_input_digest(inputs, runtime, advisor_digest)
    experiment.control_id = compute_input_digest(build_control_spec(inputs), runtime)[:20]
    experiment.spec, experiment.name = spec, spec.name


def _format_parameter(value: object) -> str:
    if isinstance(value, str) or value in (inf, -inf):  # JSON has no infinity
        return str(value)
    return msgspec.json.encode(value).decode()


def build_experiment_id(index: int, experiment: PlannedExperiment) -> str:
    words = [experiment.name[:32]]
    for key, text in experiment.parameters.items():
        prefix = {"seed": "seed", "cluster.node_count": "n"}.get(key, "")
        if key.startswith("plugins."):
            words += re.findall(r":(\w+)", text)  # the class names
        elif key == "guard.disabled_rules" and text != "[]":
            words.append(f"without {text}")
        elif not (text.startswith("[") or is_argv_key(key)):
            words.append(prefix + text)
    slug = re.sub(r"[^a-z0-9]+", "-", "-".join(words).lower())[:_MAX_SLUG_LENGTH].strip("-")
    return f"{index:04}-{slug or 'experiment'}"


def _select_replays(experiments: list[PlannedExperiment], fraction: float) -> None:
    """Ordering by digest gives a sample that is pseudorandom and the same at each resumption.

    The digest omits the advisor's files, because a resumption tolerates new ones.
    """

    def compute_key(item: PlannedExperiment) -> str:
        if item.spec and item.spec.advisor.is_external:
            return compute_input_digest(item.spec, item.runtime)
        return item.input_digest

    valid = sorted((item for item in experiments if item.spec), key=compute_key)
    for experiment in valid[: ceil(Fraction(str(fraction)) * len(valid))]:
        experiment.is_replayed = True
