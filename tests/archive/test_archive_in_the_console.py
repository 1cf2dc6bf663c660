"""The console shows the archive and a table's sources."""

import contextlib
from pathlib import Path

from browser import Browser, cells, sign_in
from conftest import StartCluster
from harness import eventually
from test_archive import archived


def test_the_console_shows_the_lag_its_cause_and_the_sources(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = archived(start_cluster, folder := tmp_path / "<b>archive")
    (file := tmp_path / "<i>notes.csv").write_text("key,n,text\n1,1,a\n1,2,b\n")
    cluster.cli("load", "notes", file)
    with contextlib.closing(Browser(tmp_path / "profile")) as browser:
        sign_in(browser, cluster.url(1), cluster.token)
        ((destination, state, lag, *_, encrypted),) = cells(browser, "#archive")
        assert (destination, state, encrypted) == (str(folder), "current", "no") and lag.endswith("s")
        folder.rename(tmp_path / "aside")
        eventually(lambda: "No such file" in cells(browser, "#archive")[0][1], "the cause")
        browser.submit("#find-sources", "notes")
        assert eventually(lambda: cells(browser, "#sources")) == [[str(file), "loaded", "2", "2"]]
