"""A table that release 0.6.0 has filled keeps its rows, and takes no file until the user has said which it holds."""

import tarfile
from pathlib import Path

import pytest
from conftest import StartCluster
from format_fixtures import FIXTURES, OLD_FILES
from harness import Cluster, eventually
from small_tables import refusal, stored
from tills import (
    CHANGED,
    OTHER,
    TILL_A,
    TILL_B,
    delete,
    erase,
    items,
    load,
    post,
    refused_deletion,
    schema,
    sources,
    unload,
    write,
)

PADDED = '"k", "item"\n2, tea\n2, bun\n'


@pytest.fixture(params=["data", "backup"])
def upgraded(request: pytest.FixtureRequest, start_cluster: StartCluster, tmp_path: Path) -> Cluster:
    """The table `tills` has both tills' files, but for the last row of the first. `keyed` has the first."""
    assert OLD_FILES == {"": TILL_A, "b": TILL_B}
    with tarfile.open(FIXTURES / "logs" / "old-files.tar.xz") as archive:
        archive.extractall(tmp_path, filter="tar")
    cluster = start_cluster(nodes=1, partitions=4)
    if request.param == "backup":
        cluster.cli("restore", tmp_path / "backup")
        return cluster
    cluster.stop(1)
    cluster.wipe(1)
    (tmp_path / "data").rename(cluster.data_dir(1))
    cluster.start(1)
    settings = cluster.dir / "cluster.json"
    settings.write_text(settings.read_text().replace(cluster.token, (tmp_path / "token").read_text()))
    eventually(lambda: cluster.request("GET", "/v1/tables").status == 200)
    eventually(lambda: cluster.cli("upgrade", "finish", check=False).returncode == 0)
    return cluster


def test_no_file_is_loaded_until_the_old_ones_are_adopted(upgraded: Cluster, tmp_path: Path) -> None:
    first, second = write(tmp_path / "a.csv", TILL_A + "1,bun\n"), write(tmp_path / "b.csv", TILL_B)
    upgraded.create_table("tills", schema("note"))
    assert "source adopt tills" in refusal(upgraded, "tills", first)
    assert upgraded.cli("source", "adopt", "tills", first, "--rows=5", check=False).returncode == 2
    assert "first 4 rows" in upgraded.cli("source", "adopt", "tills", first, second).stdout
    assert "first 3 rows" in upgraded.cli("source", "adopt", "tills", first, "--rows=3").stdout
    assert "source open tills" in refusal(upgraded, "tills", write(tmp_path / "c.csv", "k,item\n1,pie\n"))
    upgraded.cli("source", "open", "tills")
    assert OTHER in refusal(upgraded, "tills", write(tmp_path / "c.csv", TILL_A.replace("tea", "jam")))
    assert load(upgraded, "tills", first, write(second, TILL_B + "1,jam\n")) == (2, 6)
    assert load(upgraded, "tills", first, second, "--resend") == (0, 8)
    assert "has a record already" in upgraded.cli("source", "adopt", "tills", first).stdout
    assert CHANGED in refusal(upgraded, "tills", write(first, TILL_B))
    assert items(upgraded, "tills") == ["bun", "cake", *["coffee"] * 4, "jam"]


def test_the_user_may_say_that_no_old_file_comes_again(upgraded: Cluster, tmp_path: Path) -> None:
    assert upgraded.cli("source", "adopt", "tills", check=False).returncode == 2
    upgraded.cli("source", "open", "tills")
    assert load(upgraded, "tills", write(tmp_path / "a.csv", TILL_A)) == (3, 0)
    assert sources(upgraded, "tills") == {"a.csv": (3, 3)} and len(stored(upgraded, "tills")) == 8
    upgraded.create_table("later", schema())
    assert load(upgraded, "later", tmp_path / "a.csv") == (3, 0)


def test_a_replacement_needs_no_adoption(upgraded: Cluster, tmp_path: Path) -> None:
    assert load(upgraded, "tills", write(tmp_path / "a.csv", TILL_A), "--replace") == (3, 0)
    assert load(upgraded, "tills", tmp_path / "a.csv", write(tmp_path / "b.csv", "k,item\n1,pie\n")) == (1, 3)
    assert items(upgraded, "tills") == ["coffee", "coffee", "pie", "tea"]


def test_a_table_with_a_key_adopts_a_file_only_as_it_was_read(upgraded: Cluster, tmp_path: Path) -> None:
    def refused_adoption(*arguments: object) -> str:
        done = upgraded.cli("source", "adopt", "keyed", *arguments, check=False)
        assert done.returncode == 1 and "source adopt keyed" in refusal(upgraded, "keyed", file)
        return done.stderr

    # Today's reading trims these keys.
    post(upgraded, "keyed", PADDED, "?spaces=untrimmed").ok()
    file, as_then = write(tmp_path / "a.csv", PADDED + "2, jam\n"), "--spaces=untrimmed"
    assert "source adopt keyed" in refusal(upgraded, "keyed", file, "--on-conflict=update")
    assert "3 of its 3 rows, from row 1 on" in refused_adoption(file)
    assert "give --rows=2" in refused_adoption(file, as_then)
    upgraded.cli("source", "adopt", "keyed", file, as_then, "--rows=2")
    assert f"under other options ({as_then})" in refusal(upgraded, "keyed", file)
    assert load(upgraded, "keyed", file, as_then) == (1, 2)
    assert items(upgraded, "keyed", 2) == [" bun", " jam", " tea"]


def test_a_table_with_a_key_adopts_a_file_whose_rows_have_gone_on_request(upgraded: Cluster, tmp_path: Path) -> None:
    file = write(tmp_path / "a.csv", TILL_A)
    assert "first 3 rows" in upgraded.cli("source", "adopt", "keyed", file).stdout
    erase(upgraded, "keyed", 1)
    assert "--some-gone" in upgraded.cli("source", "adopt", "keyed", file, check=False).stderr
    upgraded.cli("source", "adopt", "keyed", file, "--some-gone")
    assert load(upgraded, "keyed", write(file, TILL_A + "1,bun\n")) == (1, 3)
    assert items(upgraded, "keyed") == ["bun"]
    assert load(upgraded, "keyed", file, "--resend") == (2, 2)
    assert items(upgraded, "keyed") == ["bun", "coffee", "tea"]


def test_an_old_series_is_not_stored_again_under_other_keys(upgraded: Cluster, tmp_path: Path) -> None:
    """Today's reading moves each hour by five, so most of the file's keys are those of its other rows."""

    def hours(first: int) -> str:
        return "k,item\n" + "".join(f"2,{hour}\n" for hour in range(first, first + 24))

    post(upgraded, "keyed", hours(5)).ok()
    upgraded.cli("source", "adopt", "keyed", write(tmp_path / "a.csv", TILL_A))
    file = write(tmp_path / "series.csv", hours(0))
    assert "source adopt keyed" in refusal(upgraded, "keyed", file, "--on-conflict=skip")
    assert "5 of its 24 rows" in upgraded.cli("source", "adopt", "keyed", file, check=False).stderr
    assert len(stored(upgraded, "keyed", 2)) == 24


def test_an_old_body_is_not_stored_again_whether_or_not_it_has_grown(upgraded: Cluster) -> None:
    assert post(upgraded, "tills", TILL_B, "?source=b").ok() == {"inserted": 0, "duplicates": 3}
    assert post(upgraded, "tills", TILL_B + "1,bun\n", "?source=b").json()["reason"] == "same_start"
    assert post(upgraded, "tills", "k,item\n2,tea\n", "?source=", "first").ok() == {"inserted": 1, "duplicates": 0}
    assert (len(stored(upgraded, "tills")), len(stored(upgraded, "tills", 2))) == (5, 2)
    assert post(upgraded, "tills", TILL_B, "?source=c").ok()["inserted"] == 3


def test_an_old_file_is_deleted_whether_or_not_it_was_adopted(upgraded: Cluster, tmp_path: Path) -> None:
    first = write(tmp_path / "a.csv", TILL_A)
    assert "are not stored" in refused_deletion(upgraded, "tills", write(tmp_path / "start.csv", "k,item\n1,coffee\n"))
    assert unload(upgraded, "tills", write(tmp_path / "b.csv", TILL_B), "--source=b") == 3
    upgraded.cli("source", "adopt", "tills", first)
    assert unload(upgraded, "tills", first) == 2
    assert not stored(upgraded, "tills") and not sources(upgraded, "tills")


def share_first_rows(cluster: Cluster, last_items: list[str]) -> None:
    """Leaves the tills' files as a release before 0.3.0 stored them: without claims, and their equal start once."""
    rows = [
        ("coffee", 1, 5796994725701360525),
        ("coffee", 2, 6432661437455590998),
        ("tea", 3, -7486282014276815808),
        ("cake", 3, 8467168315127433913),
    ]
    erase(cluster, "tills", 1)
    lines = (f"1,{item},{row},{digest}\n" for item, row, digest in rows if row < 3 or item in last_items)
    post(cluster, "tills", "k,item,_row,_digest\n" + "".join(lines)).ok()


def test_files_that_an_earlier_release_let_share_rows_keep_them_and_may_both_grow(
    upgraded: Cluster, tmp_path: Path
) -> None:
    share_first_rows(upgraded, ["tea", "cake"])
    first, second = write(tmp_path / "a.csv", TILL_A), write(tmp_path / "b.csv", TILL_B)
    assert "a release before 0.7.0" in refused_deletion(upgraded, "tills", first)
    assert delete(upgraded, "tills", TILL_A).json()["reason"] == "row_missing"
    upgraded.cli("source", "adopt", "tills", first, second)
    assert load(upgraded, "tills", first, second) == (0, 6)
    assert "a release before 0.7.0" in refused_deletion(upgraded, "tills", first)
    assert load(upgraded, "tills", write(first, TILL_A + "1,bun\n"), write(second, TILL_B + "1,bun\n")) == (2, 6)
    assert items(upgraded, "tills") == ["bun", "bun", "cake", "coffee", "coffee", "tea"]


def test_a_fork_at_a_deleted_row_is_seen_without_a_claim(upgraded: Cluster, tmp_path: Path) -> None:
    share_first_rows(upgraded, [])
    first, second = write(tmp_path / "a.csv", TILL_A), write(tmp_path / "b.csv", TILL_B)
    assert "source adopt tills" in refusal(upgraded, "tills", second)
    upgraded.cli("source", "adopt", "tills", first)
    assert "source adopt tills" in refusal(upgraded, "tills", second, OTHER)
    upgraded.cli("source", "open", "tills")
    assert OTHER in refusal(upgraded, "tills", second)
    assert load(upgraded, "tills", first) == (0, 3)
    assert load(upgraded, "tills", second, OTHER) == (3, 0)
    assert items(upgraded, "tills") == ["cake", *["coffee"] * 4]
