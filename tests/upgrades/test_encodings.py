"""No encoding changes without a new level, and a level changes only what older programs never see."""

from harness import BUILD, TALLYHOST, Cluster
from wire_shapes import RECORDS, broken, carried_into, of_build, of_level, of_program, spell

LEVELS = sorted(int(record.stem) for record in RECORDS.iterdir())


def test_the_program_has_the_encodings_of_its_newest_level(cluster: Cluster) -> None:
    level = cluster.status()["level"]
    recorded, present = of_level(level), of_build(BUILD)
    assert recorded == present, (
        f'See "Changing a format" in docs/contributing.md. Level {level} has\n{spell(recorded - present)}'
        f"and the program\n{spell(present - recorded)}"
    )


def test_each_level_only_adds_to_the_one_before() -> None:
    assert list(range(1, len(LEVELS) + 1)) == LEVELS
    for level in LEVELS[1:]:
        assert spell(broken(carried_into(level), of_level(level), level)) == ""


def test_a_new_field_is_seen_and_passes_only_at_its_level() -> None:
    present, patched = of_program(TALLYHOST), of_program(TALLYHOST.with_name("tallyhost-next"))
    changed = present - patched
    assert {name for name, _ in changed} == {"Meta", "archive::ReadLogs"}
    assert not broken(present, patched, LEVELS[-1] + 1)
    assert broken(present, patched, LEVELS[-1]) == changed
    assert broken(patched, present, LEVELS[-1] + 1) == patched - present


def test_the_first_release_reads_the_head_of_any_archive() -> None:
    """The one head also names the times before an upgrade, which are the way back."""
    names = {"archive::Head", "archive::Span", "archive::Label"}
    first = {(name, shape) for name, shape in of_level(1) if name in names}
    assert len(first) == len(names) and first <= of_program(TALLYHOST)
