"""The console's figures are true or marked, and it keeps nothing of another call."""

import json
from pathlib import Path

from browser import Browser, cells, sign_in
from conftest import StartCluster
from harness import Cluster, eventually
from test_console import make_token
from traffic import ALL_TIME, Ledger


def await_a_poll(page: Browser) -> None:
    """A poll asks three questions, and begins only when the one before it has been shown."""
    page.evaluate("{ const real = fetch; window.asked = 0; window.fetch = (...all) => (++asked, real(...all)); }")
    eventually(lambda: page.evaluate("asked") > 3, "the end of a poll")


def test_a_silent_node_is_named_and_its_errors_stay_counted(start_cluster: StartCluster, page: Browser) -> None:
    cluster = start_cluster()
    Ledger(cluster)
    sign_in(page, cluster.url(1), cluster.token)

    def errors_have_a_rate() -> bool:
        assert cluster.call("risk/summary", {"form": 1}, node=3).status == 400
        return any(row[1] == "POST /summary" and row[4] != "0" for row in cells(page, "#routes"))

    eventually(errors_have_a_rate, "a rate of the service's own errors")
    cluster.kill(3)
    eventually(lambda: "leave out node 3" in page.text("#left-out"), "the note")
    assert ["risk", "POST /summary", "400"] in [row[:3] for row in cells(page, "#errors")]
    eventually(lambda: "node 3, whose refusals and errors are counted as last heard" in page.text("#errors"))
    page.command("Page.reload")
    eventually(lambda: "node 3, whose refusals and errors are left out" in page.text("#errors"))
    cluster.start(3)
    eventually(lambda: page.text("#nodes") and not page.text("#left-out"), "the note to go")
    eventually(lambda: "No answer" not in page.text("#errors"), "the other note to go")


def test_a_node_that_is_out_of_touch_is_not_shown_as_active(start_cluster: StartCluster, page: Browser) -> None:
    cluster = start_cluster()
    cluster.await_healthy()
    sign_in(page, cluster.url(1), cluster.token)
    cluster.kill(2, 3)
    eventually(lambda: cells(page, "#nodes")[0][1].strip() == "out of touch", "the node's state")
    eventually(lambda: page.text("#error"), "the loss of the catalog's leader")
    assert page.count("#error a") == 0
    assert page.text("#calls b") == "–"  # noqa: RUF001


def test_no_table_is_cut_off_on_a_phone(start_cluster: StartCluster, page: Browser) -> None:
    cluster = start_cluster()
    Ledger(cluster)
    page.command("Emulation.setDeviceMetricsOverride", width=375, height=700, deviceScaleFactor=1, mobile=True)
    sign_in(page, cluster.url(1), cluster.token)
    assert cells(page, "#routes")
    assert page.evaluate("[...document.querySelectorAll('.card')].every(one => one.scrollWidth <= one.clientWidth)")


def test_new_rights_show_no_rate_for_earlier_calls(start_cluster: StartCluster, page: Browser) -> None:
    cluster = start_cluster()
    Ledger(cluster)
    for _ in range(20):
        cluster.call("risk/summary", ALL_TIME).ok()
    sign_in(page, cluster.url(1), make_token(cluster, "watcher")["token"])
    eventually(lambda: page.text("#calls b"))
    cluster.retrying("PUT", "/v1/principals/watcher", {"admin": True}).ok()
    eventually(lambda: cells(page, "#routes"))
    points = "document.querySelector('#calls polyline').points.length"
    before = page.evaluate(points)
    eventually(lambda: page.evaluate(points) > before, "the next rate")
    assert page.text("#calls b") == "0"


def test_refusals_without_a_route_stop_being_a_problem_with_a_success(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    Ledger(cluster)
    cluster.kill(1, 2, 3)
    cluster.start(1)
    for _ in range(5):
        assert cluster.request("POST", "/services/risk/summary", ALL_TIME).status == 503
    cluster.start(2)
    cluster.call("risk/summary", ALL_TIME, node=1).ok()
    assert "calls to risk failed" not in json.dumps(cluster.status(1)["problems"])


def test_a_receipt_goes_when_another_is_asked_for(cluster: Cluster, page: Browser) -> None:
    Ledger(cluster)
    call = cluster.call("risk/summary", ALL_TIME, headers={"Tallyhost-Receipt": "full"}).headers["tallyhost-call-id"]
    sign_in(page, cluster.url(1), cluster.token)
    page.submit("#find-call", call)
    eventually(lambda: cells(page, "#receipt"))
    assert call in page.text("#receipt")
    page.evaluate("window.fetch = () => new Promise(() => {})")
    page.submit("#find-call", "another")
    assert not cells(page, "#receipt") and call not in page.text("#receipt")
    assert page.evaluate("document.querySelector('#call-id').autocomplete") == "off"


def test_counts_that_a_token_may_not_see_are_not_shown_as_zero(cluster: Cluster, page: Browser) -> None:
    sign_in(page, cluster.url(1), make_token(cluster, "watcher")["token"])
    assert "rows" not in page.text("#summary")
    assert "needs the right to read" in page.text("#largest-nodes")
    assert eventually(lambda: page.text("#writes b")) == "–"  # noqa: RUF001


def test_nodes_that_lack_sums_are_listed(cluster: Cluster, page: Browser) -> None:
    def cold_replicas() -> list[int]:
        return [node["cold_replicas"] for node in cluster.retrying("GET", "/v1/activity").ok()["nodes"]]

    eventually(lambda: cold_replicas() == [0, 0, 0], "three warm nodes")
    sign_in(page, cluster.url(1), cluster.token)
    eventually(lambda: "has the stored sums" in page.text("#warmth"), "the note")
    page.evaluate("""{
      const real = window.fetch;
      window.fetch = async (path, options) => {
        const body = await (await real(path, options)).json();
        if (path === "/v1/activity") for (const node of body.nodes) node.cold_replicas = [0, 5, 0, 7][node.id];
        return Response.json(body);
      };
    }""")
    eventually(lambda: cells(page, "#warmth") == [["3", "7"], ["1", "5"]], "the cold nodes, the coldest first")


def test_figures_say_what_they_leave_out(start_cluster: StartCluster, page: Browser) -> None:
    cluster = start_cluster()
    cluster.create_table(
        "numbers", {"columns": [{"name": "n", "type": "int64"}], "partition_by": "n", "primary_key": ["n"]}
    )
    cluster.insert("numbers", [{"n": 1}])
    sign_in(page, cluster.url(1), cluster.token)
    eventually(lambda: "Size in files" in page.text("#largest-nodes"), "the sizes")
    assert page.text("#calls h2").lower() == "answered calls a second"
    eventually(lambda: "No table follows" in page.text("#followed"), "the sources")
    cluster.kill(2, 3)
    eventually(lambda: "not known now" in page.text("#followed"), "the doubt about the sources")
    assert "No table follows" not in page.text("#followed")


def test_the_times_of_a_deleted_archive_are_not_vouched_for(
    start_cluster: StartCluster, page: Browser, tmp_path: Path
) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=1)
    cluster.cli("archive", "start", tmp_path / "archive")
    sign_in(page, cluster.url(1), cluster.token)
    eventually(lambda: "current" in page.text("#archive"), "the archive")
    assert "unconfirmed" not in page.text("#archive")
    (tmp_path / "archive").rename(tmp_path / "gone")
    eventually(lambda: "unconfirmed" in page.text("#archive"), "the doubt about its times")


def test_a_poll_leaves_the_selected_text(cluster: Cluster, page: Browser) -> None:
    sign_in(page, cluster.url(1), cluster.token)
    page.evaluate("getSelection().selectAllChildren(document.querySelector('#nodes td:nth-child(6)'))")
    await_a_poll(page)
    assert page.evaluate("getSelection().toString()") == cluster.url(1)


def test_a_page_whose_node_is_dead_says_so_and_keeps_the_focus(start_cluster: StartCluster, page: Browser) -> None:
    cluster = start_cluster()
    sign_in(page, cluster.url(1), cluster.token)
    eventually(lambda: [row[1].strip() for row in cells(page, "#nodes")] == ["active"] * 3, "three nodes")
    cluster.kill(1)
    eventually(lambda: page.count("#error a"), "links to the other nodes")
    page.evaluate("document.querySelector('#error a').focus()")
    await_a_poll(page)
    assert page.evaluate("document.activeElement.matches('#error a')")
    for form, answer in [("#find-call", "#receipt"), ("#find-sources", "#sources")]:
        page.submit(form, "any")
        eventually(lambda answer=answer: page.text(answer) == "any: the node that serves this page does not answer")
