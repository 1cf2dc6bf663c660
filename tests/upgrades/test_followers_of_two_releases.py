"""The followers of 0.7.0 and of this release take turns at one source. The former's requests are made from ours."""

import base64
import re
import uuid
from pathlib import Path

import pytest
from conftest import StartCluster
from feeds import stored
from harness import Cluster
from pairs import NOTED, Pair, migrated_unwatched, server
from relay import relay
from servers import Postgres, following
from test_old_keys import upgrade
from test_other_writers import LIST_SOURCES
from test_postgres_long_texts import LONG

__all__ = ["server"]

LONG_ROW = f"{LONG}; insert into $ values (2, 1, 1, repeat('old', 1000))"


def new_key() -> dict[str, str]:
    return {"Idempotency-Key": uuid.uuid4().hex}


def test_a_follower_of_0_7_0_is_refused_after_the_finish(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    requests: list[tuple[str, bytes]] = []

    def until_a_save(method: str, path: str, body: bytes) -> bool:
        if method == "POST" and (path.endswith("/changes") or (path.endswith("/sources") and body[0] == 4)):  # TakeFeed
            requests.append((path, body))
        return not path.endswith("/changes")

    with relay(cluster, until_a_save) as url:
        pair.refusal("--url", url, "--token", cluster.token)
    table_id = cluster.retrying("GET", f"/v1/tables/{pair.name}").headers["tallyhost-table-id"]
    assert len(requests) >= 2
    for path, body in requests:
        answer = cluster.retrying("POST", path, body, headers={**new_key(), "Tallyhost-Table-Id": table_id})
        assert answer.status == 409 and b"too old" in answer.body


@pytest.mark.parametrize("move", ["id = 3", "account = 2"])
def test_a_move_that_0_7_0_has_half_done_doubles_no_row(cluster: Cluster, server: Postgres, move: str) -> None:
    pair = migrated_unwatched(cluster, server, LONG_ROW, f"update $ set {move} where id = 2")

    def put_first(_method: str, path: str, body: bytes) -> bool:
        """The leave gets a position that has passed, and the put and `sent` get that of the leave."""
        leave = re.search(rb"\x04\x03\x00(\x02[\x80-\xff]+[\x00-\x7f])\x01", body)
        if leave is None or b"oldold" not in body:
            return True
        half = body.replace(leave[0], b"\x04\x03\x00\x02\x00\x00").replace(leave[1] + b"\x02", leave[1] + b"\x01")
        cluster.retrying("POST", path, half).ok()
        return False

    with relay(cluster, put_first, tells_level=True) as url:
        pair.refusal("--url", url, "--token", cluster.token)
    assert len(stored(cluster, pair.name)) == 4
    with pair.follow() as follower:
        assert pair.catches_up(follower), follower.said()


def test_0_7_0_finds_no_publication_while_rows_are_ahead(
    start_cluster: StartCluster, server: Postgres, tmp_path: Path
) -> None:
    cluster, token = upgrade(start_cluster, tmp_path, "old-feed")
    cluster.retrying("PUT", "/v1/tables/bills", NOTED, token=token).ok()

    def stops_0_7_0() -> bool:
        listed = cluster.retrying("POST", "/v1/tables/bills/sources", LIST_SOURCES, headers=new_key(), token=token).ok()
        return b"--copy-again) tallyhost_" in base64.b64decode(listed["encoded"])

    server.run(LONG_ROW.replace("$", "bills"))
    with following(cluster, "bills", server.url, "--token", token) as follower:
        follower.await_following()
    assert not stops_0_7_0()
    server.run("""update bills set account = 2; insert into bills values (9, 9, null);
        update bills set account = 3 where id = 2""")
    for _ in range(2):
        with following(cluster, "bills", server.url, "--token", token) as follower:
            assert "--rejects" in follower.failure()
        assert stops_0_7_0()
    with following(cluster, "bills", server.url, "--token", token, "--rejects=/dev/null") as follower:
        follower.until(lambda: not stops_0_7_0())
    assert cluster.retrying("GET", "/v1/tables/bills/rows?key=3", token=token).ok()["rows"]
