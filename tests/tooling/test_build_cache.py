"""`tallyhost build` reuses what it has compiled, and never gives what the compiler would not."""

from pathlib import Path

import pytest
from harness import tallyhost

SOURCE = """#include "word.h"
[[clang::export_name("words")]] const char* words() { return WORD " in " __FILE__; }
"""


@pytest.fixture(autouse=True)
def objects(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    return tmp_path / "tallyhost/objects"


def build(folder: Path, header: str = '#define WORD "first"') -> bytes:
    folder.mkdir(exist_ok=True)
    (folder / "service.cc").write_text(SOURCE)
    (folder / "word.h").write_text(header)
    tallyhost("build", folder, "-o", folder / "out.wasm")
    return (folder / "out.wasm").read_bytes()


def test_the_same_text_is_compiled_once_wherever_it_lies(tmp_path: Path, objects: Path) -> None:
    module = build(tmp_path / "one")
    assert b"first in service.cc" in module
    [kept] = objects.iterdir()
    written = kept.stat().st_mtime_ns
    assert build(tmp_path / "an #other $one") == module
    for folder, cwd in ((".", tmp_path / "one"), ("one", tmp_path)):
        tallyhost("build", folder, "-o", tmp_path / "out.wasm", cwd=cwd)
        assert (tmp_path / "out.wasm").read_bytes() == module
    assert [each.stat().st_mtime_ns for each in objects.iterdir()] == [written]


def test_a_header_that_changes_or_appears_is_seen(tmp_path: Path) -> None:
    build(tmp_path / "one")
    header = '#if __has_include("more.h")\n#define WORD "third"\n#else\n#define WORD "other"\n#endif'
    assert b"other in" in build(tmp_path / "one", header)
    (tmp_path / "one/more.h").touch()
    assert b"third in" in build(tmp_path / "one", header)


def test_a_damaged_object_is_made_again(tmp_path: Path, objects: Path) -> None:
    module = build(tmp_path / "one")
    [kept] = objects.iterdir()
    kept.write_bytes(kept.read_bytes().replace(b"first", b"wrong"))
    assert build(tmp_path / "one") == module


def test_a_warning_is_kept_and_names_the_folder_of_each_build(tmp_path: Path, objects: Path) -> None:
    build(tmp_path / "one", '#define WORD "first"\n#warning look here')
    [kept] = objects.iterdir()
    written = kept.stat().st_mtime_ns
    messages = tallyhost("build", (tmp_path / "one").rename(tmp_path / "two")).stderr
    assert messages.count(f"{tmp_path}/two/word.h:2:2: warning: look here") == 1
    assert kept.stat().st_mtime_ns == written


def test_definitions_are_compared_again_when_a_file_changes(tmp_path: Path) -> None:
    (tmp_path / "a.cc").write_text("inline int rate() { return 1; }\nint a() { return rate(); }")
    (tmp_path / "b.cc").write_text("")
    tallyhost("build", tmp_path)
    (tmp_path / "b.cc").write_text("inline int rate() { return 2; }\nint b() { return rate(); }")
    for _ in range(2):
        assert "rate is defined at both" in tallyhost("build", tmp_path, check=False).stderr


def test_the_time_of_a_build_is_not_kept(tmp_path: Path, objects: Path) -> None:
    build(tmp_path / "one", "#define WORD __TIME__")
    assert not objects.exists()
