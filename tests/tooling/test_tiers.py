"""The layering rules of src/: includes point down the tiers, and only the top tiers touch the operating system."""

import re

from harness import ROOT

TEST_FILE = re.compile(r"(_test|_bench|_fuzz)\.cc$|/(testdata|testing)/|/test_[^/]*$|_(fixture|testing)\.(h|cc)$")
SYSTEM_USE = re.compile(
    r"#include <(thread|future|filesystem|fstream|unistd\.h|fcntl\.h|sys/.*|netinet/.*|boost/(asio|beast).*)>"
    r"|_clock::now\(|random_device|absl::Now\("
)


def tiers():
    listed = re.search(r"set\(TH_TIERS(.*?)\)", (ROOT / "CMakeLists.txt").read_text(), re.DOTALL)[1]
    return {module: tier for tier, line in enumerate(re.findall(r'"(.*)"', listed)) for module in line.split()}


def production_sources():
    for path in sorted((ROOT / "src").rglob("*")):
        if path.suffix in (".h", ".cc") and not TEST_FILE.search(str(path.relative_to(ROOT))):
            yield path.relative_to(ROOT / "src"), path.read_text()


def test_every_module_has_a_tier():
    assert {path.name for path in (ROOT / "src").iterdir() if path.is_dir()} <= set(tiers())


def test_a_module_includes_only_lower_tiers():
    tier = tiers()
    includes = [
        (path, used)
        for path, text in production_sources()
        for used in re.findall(r'#include "([^/"]+)/', text)
        if used not in (path.parts[0], "tallyhost")
    ]
    assert includes
    assert [f"{path}: {used}" for path, used in includes if used not in tier or tier[used] >= tier[path.parts[0]]] == []


def test_only_the_sandbox_and_the_top_tiers_touch_the_system():
    tier = tiers()
    uses = [
        f"{path}: {found[0]}"
        for path, text in production_sources()
        if tier[path.parts[0]] < tier["os"] and path.parts[0] != "sandbox" and (found := SYSTEM_USE.search(text))
    ]
    assert uses == []


# Within these modules, a room includes only the rooms before it, and no file that lies beside the rooms.
ROOMS = {
    "rows": ["column", "block", "version", "index", "table", "scan"],
    "shard": ["run", "timeline", "sums", "recent", "running", "host"],
    "os": ["disk", "loop", "net", "http", "store", "process"],
    "cluster": ["routing", "membership", "placement", "status"],
    "query": ["postgres", "sql", "run", "catalog", "plan"],
    "ingest": ["formats", "proposal", "read", "write", "sources"],
}


def test_a_room_includes_only_earlier_rooms() -> None:
    wrong = [
        f"{path}: {used}"
        for path, text in production_sources()
        if len(path.parts) > 2 and (rooms := ROOMS.get(path.parts[0]))
        for used in re.findall(rf'#include "{path.parts[0]}/([^/"]+)', text)
        if used not in rooms[: rooms.index(path.parts[1]) + 1]
    ]
    assert wrong == []
