PYTHON ?= python3
BIN := .venv/bin
INSTALL := $(BIN)/python -m pip install --quiet --disable-pip-version-check --no-compile --no-deps
LOCK := $(BIN)/uv pip compile pyproject.toml --quiet --universal --python-version 3.11 \
	--no-annotate --custom-compile-command "make lock"
# Expanded in the recipe, once gact is installed. Unlike nproc, it respects a container's quota.
CORE_COUNT = $(shell $(BIN)/python -c 'import gact.system as s; print(s.count_available_cores())')
PYTEST := $(BIN)/pytest --quiet --no-loadscope-reorder
CLUSTER_TESTS := tests/cli tests/compatibility tests/standing
DEMO_OUTPUT := results/demo-$(shell date +%Y%m%d-%H%M%S)

.PHONY: demo test lint collect install lock docs

demo: .venv/runtime.stamp
	$(BIN)/gact campaign examples/demo.toml --explain 0 --output $(DEMO_OUTPUT)

# A live experiment gets four cores, because a saturated host makes its verdict inconclusive.
# The standing clusters' tests have no verdict and share no fixture, so they are distributed singly.
test: .venv/dev.stamp
	$(MAKE) --no-print-directory --jobs=2 lint collect
	$(PYTEST) --numprocesses $(CORE_COUNT) --maxprocesses 28 --dist loadgroup -m "not live"
	$(PYTEST) --numprocesses $$(( $(CORE_COUNT) / 4 )) --maxprocesses 8 --dist loadgroup -m live \
		$(addprefix --ignore=,$(CLUSTER_TESTS))
	$(PYTEST) --numprocesses $$(( $(CORE_COUNT) / 2 )) --maxprocesses 16 --dist worksteal -m live \
		$(CLUSTER_TESTS)

lint: .venv/dev.stamp
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

# Caches the tests' rewritten assertions, which each worker would otherwise compile again.
# The test run reports any error.
collect: .venv/dev.stamp
	-PYTHONDONTWRITEBYTECODE= $(PYTEST) --collect-only >/dev/null

install: .venv/runtime.stamp

docs: .venv/runtime.stamp
	$(BIN)/python -m gact.spec.reference docs/reference/experiment-file.md

lock: .venv/dev.stamp
	$(LOCK) --all-extras --output-file requirements/dev.txt
	$(LOCK) --constraints requirements/dev.txt --output-file requirements/runtime.txt

# A sandboxed advisor cannot cache bytecode, nor can any process under PYTHONDONTWRITEBYTECODE.
# pip would compile on one core, and skip the editable sources. Like pip, this ignores errors.
.venv/%.stamp: requirements/%.txt pyproject.toml | $(BIN)/pip
	$(INSTALL) --requirement $< --editable .
	-$(BIN)/python -m compileall -qq -j 0 .venv/lib src
	touch $@

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and \
	"gact needs Python 3.11 or newer; select one with: make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv
