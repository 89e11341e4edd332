"""What the documents point at exists: files, headings, commands and their options."""

import re
from pathlib import Path

import click
import pytest

from duecast.cli.main import main
from duecast.model.scenario import parse_scenario

REPOSITORY = Path(__file__).parent.parent
PAGES = [REPOSITORY / "README.md", *sorted((REPOSITORY / "docs").rglob("*.md"))]
each_page = pytest.mark.parametrize("page", PAGES, ids=lambda page: page.stem)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.+)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


@each_page
def test_every_link_leads_somewhere(page: Path) -> None:
    for path, anchor in re.findall(r"]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists()
        assert not anchor or anchor in anchors(target)


@each_page
def test_every_module_to_run_exists(page: Path) -> None:
    for module in re.findall(r"python -m ((?:bench|checks|tests)\.[\w.]+)", page.read_text()):
        path = REPOSITORY / module.replace(".", "/")
        assert path.with_suffix(".py").exists() or (path / "__main__.py").exists()


def test_the_example_scenario_can_be_read() -> None:
    (example,) = re.findall(r"```json\n(.*?)```", (REPOSITORY / "docs" / "scenarios.md").read_text(), re.DOTALL)
    assert len(parse_scenario(example.encode()).faults) == 4


def test_the_architecture_names_real_files_and_every_package() -> None:
    page, source = (REPOSITORY / "docs" / "architecture.md").read_text(), REPOSITORY / "src" / "duecast"
    named = set(re.findall(r"`([\w/]+(?:\.py|/))`", page))
    assert {name for name in named if not (source / name).exists()} <= {"journal/"}
    packages = {f"{path.parent.relative_to(source)}/" for path in source.glob("*/**/__init__.py")}
    assert packages <= named


def test_the_journal_indexes_every_entry() -> None:
    journal = REPOSITORY / "journal"
    linked = set(re.findall(r"]\(([\w-]+\.md)\)", (journal / "README.md").read_text()))
    assert linked == {path.name for path in journal.glob("*.md")} - {"README.md"}


@each_page
def test_every_command_and_option_exists(page: Path) -> None:
    for line in re.findall(r"(?:^|[`(]|\$ |  )duecast ([a-z][^`#|&)\n]*)", page.read_text(), re.MULTILINE):
        command: click.Command | None = main
        words = line.split()
        while isinstance(command, click.Group) and words:
            command = command.get_command(click.Context(command), words.pop(0))
        assert command, line
        known = {name for parameter in command.params for name in (*parameter.opts, *parameter.secondary_opts)}
        assert set(re.findall(r"(?<![\w-])--[a-z-]+", line)) <= known | {"--help"}, line
