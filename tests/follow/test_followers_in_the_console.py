"""What the console says of a followed source."""

from pathlib import Path

from browser import Browser, cells, sign_in
from feeds import NUMBERED
from harness import Cluster, eventually
from servers import following
from small_tables import create


def test_a_stopped_follower_is_not_called_current(cluster: Cluster, page: Browser, tmp_path: Path) -> None:
    (tmp_path / "logs").mkdir()
    table = create(cluster, NUMBERED)
    sign_in(page, cluster.url(1), cluster.token)

    def states() -> list[str]:
        return [row[2] for row in cells(page, "#followed")]

    with following(cluster, table, tmp_path / "logs") as follower:
        follower.until(lambda: states() == ["current"])
        follower.stop()
    eventually(lambda: states() == ["behind, or stopped"], "the doubt")
