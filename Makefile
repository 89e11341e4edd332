PYTHON ?= python3
BIN := .venv/bin
COMPILE_KERNELS := $(BIN)/python -c 'from duecast.controller.state_machine import warm_up; warm_up()'
CORES := $(shell nproc)
# A cluster test runs a dozen processes in real time, so each gets about eight cores.
CLUSTER_JOBS := $(shell echo $$(( ($(CORES) + 7) / 8 )))

.PHONY: install install-runtime demo test lint lock clean

install: .venv/installed

.venv/installed: requirements.lock pyproject.toml
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-deps --no-compile -r requirements.lock
	$(BIN)/pip install --quiet --no-deps --no-build-isolation -e .
	$(COMPILE_KERNELS)
	touch $@

# For production: the same pins, without what only tests and benchmarks need.
install-runtime:
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet -c requirements.lock -e .
	$(COMPILE_KERNELS)

demo: install
	$(BIN)/duecast lab demo

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint
	$(BIN)/pytest -n $(CORES) --maxprocesses 12 -m "not cluster"
	$(BIN)/pytest -n $(CLUSTER_JOBS) -m cluster

# Needs uv. Keeps the present pins where it can.
lock:
	uv pip compile --quiet --universal --python-version 3.11 --all-extras --no-header --no-annotate \
		pyproject.toml -o requirements.lock

clean:
	rm -rf .venv .mypy_cache .ruff_cache .pytest_cache .hypothesis .import_linter_cache
