"""A filter that a reducer turns off with the conditional operator passes every row, or ends the call."""

import json

import pytest
from harness import Cluster, tallyhost
from test_right_services import NULL_KEY, stage, write_service

READ = "const bool home_only = all.n.keys().size() > 5;"
CHOICE = "(home_only ? args.where : std::nullopt)"
TESTED = "if (Max<>().value() > args.least) return json(-1);"
REDUCERS = {
    "no_null_read": f"const bool home_only = all.n.size() > 5; return scan(land == {CHOICE})",
    "in_a_variable": f"{READ} auto where = {CHOICE}; return scan(land == where)",
    "after_a_null_key": f"{READ} return scan(land == {CHOICE})",
    "after_an_empty_measure": "return scan(amount >= (Max<>().value() ? args.least : std::nullopt))",
    "tested_and_chosen": f"{TESTED} return scan(amount >= (args.where ? std::nullopt : args.least))",
    "tested_and_moved": f"{TESTED} return scan(amount >= std::move(args.least))",
}


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    stages = {name: stage(f"{reduce}.run<Counting>({{}});", **NULL_KEY) for name, reduce in REDUCERS.items()}
    folder = write_service(tmp_path_factory.mktemp("conditional"), stages)
    tallyhost("build", folder, "--output", folder / "s.wasm")
    cluster.create_table("pay", json.loads((folder / "tables" / "pay.json").read_text()))
    cluster.insert("pay", ({"card": n, "shop": 1, "amount": n, "land": "DE" if n else None} for n in range(100)))
    cluster.deploy("s", folder / "s.wasm")
    return cluster


@pytest.mark.parametrize("route", REDUCERS)
def test_a_filter_that_a_condition_turns_off_passes_every_row_or_ends_the_call(served: Cluster, route: str) -> None:
    reply = served.call(f"s/{route}", {})
    assert b"empty optional" in reply.body or reply.ok() == 100


def test_an_absent_argument_that_is_moved_into_its_filter_turns_it_off(served: Cluster) -> None:
    assert served.call("s/tested_and_moved", {}).ok() == 100
