"""What `status` and the console say when things go wrong, and when they do not."""

import hmac
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

from browser import cells, sign_in
from harness import RISK_SERVICE, ROOT, eventually
from traffic import ALL_TIME, Ledger, activity_row

VELOCITY = {**ALL_TIME, "window_s": 60}


def make_token(cluster, name, **rights):
    cluster.retrying("PUT", f"/v1/principals/{name}", rights).ok()
    return cluster.retrying("POST", f"/v1/principals/{name}/tokens").ok()


def test_large_writes_raise_no_warning_and_a_follower_that_stalls_does(start_cluster):
    cluster = start_cluster(partitions=2)
    schema = {"columns": [{"name": "id", "type": "int64"}, {"name": "text", "type": "string"}]}
    cluster.create_table("t", {**schema, "partition_by": "id", "primary_key": ["id"]})
    cluster.await_healthy()
    body = "id,text\n" + "".join(f"{number},{number:04000}\n" for number in range(2000))

    def write():
        for _ in range(20):
            cluster.retrying("POST", "/v1/tables/t/rows", body, headers={"Content-Type": "text/csv"}).ok()

    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write)
        while not writing.done():
            assert "behind" not in json.dumps(cluster.status()["problems"])
            time.sleep(0.02)
        writing.result()
    cluster.pause(3)
    eventually(lambda: "A replica is missing or behind" in cluster.cli("status", check=False).stdout)
    cluster.resume(3)
    cluster.await_healthy()


def test_calls_that_time_out_are_a_problem_until_they_succeed(start_cluster, page):
    cluster = start_cluster()
    ledger = Ledger(cluster)
    for _ in range(10):
        ledger.write(10_000)
    cluster.await_healthy()
    sign_in(page, cluster.url(2), cluster.token)

    def time_out_and(look):
        for _ in range(5):
            cluster.request("POST", "/services/risk/velocity", VELOCITY, headers={"Tallyhost-Deadline-Ms": "1"})
        return "calls to risk POST /velocity failed" in (seen := look()) and "All is well" not in seen

    eventually(lambda: time_out_and(lambda: cluster.cli("status").stdout))
    eventually(lambda: time_out_and(lambda: page.text("#problems")))
    for _ in range(64):
        cluster.call("risk/velocity", VELOCITY).ok()
    assert "failed" not in cluster.cli("status").stdout


def test_the_row_total_does_not_fall_with_the_nodes(start_cluster, page):
    cluster = start_cluster(nodes=5, partitions=30)
    Ledger(cluster).write(3000)
    cluster.cli("table", "purge", "activity")  # Every replica has then applied the write.
    sign_in(page, cluster.url(1), cluster.token)
    for down, expected in [((4, 5), "3000 rows in [^,]*$"), ((2, 3), r"the rows of \d+ partitions that cannot be")]:
        cluster.kill(*down)
        assert re.search(expected, cluster.cli("status", check=False).stdout.splitlines()[0])
        eventually(lambda down=down: str(down[1]) in page.text("#problems").partition("Not answering")[2][:25])
        assert ("cannot be counted" if 2 in down else "3,000 rows in 30 partitions") in page.text("#summary")


def test_a_page_whose_node_dies_says_so_and_leads_to_the_others(start_cluster, page):
    cluster = start_cluster()
    sign_in(page, cluster.url(2), cluster.token)
    cluster.kill(2)
    eventually(lambda: "Node 2, which serves this page, does not answer" in page.text("#error"))
    assert re.search(r"figures are from .*\d:\d\d", page.text("#error"))
    assert "All is well" not in page.text("body")
    dimmed = "[...document.querySelectorAll('main > *')].every(part => getComputedStyle(part).opacity < 0.5)"
    assert page.evaluate(dimmed)
    links = page.evaluate("[...document.querySelectorAll('#error a')].map(link => link.href)")
    assert links == [f"{cluster.url(node)}/" for node in (1, 3)]
    cluster.start(2)
    eventually(lambda: not page.text("#error") and not page.evaluate(dimmed))


def test_routes_show_before_their_first_call_and_refusals_stay_counted(start_cluster, page):
    cluster = start_cluster()
    Ledger(cluster)
    cluster.create_table("readings", json.loads((ROOT / "examples/sensors/tables/readings.json").read_text()))
    cluster.deploy("sensors", RISK_SERVICE.with_name("sensors.wasm"))
    stranger = make_token(cluster, "stranger")["token"]
    sign_in(page, cluster.url(1), cluster.token)
    reuse = {route: reuses for _, route, reuses, *_ in cells(page, "#routes")}
    assert [reuse[route] for route in ("POST /summary", "POST /velocity", "GET /balance")] == ["yes", "no", "no"]

    for number in range(30):
        node = number % 3 + 1
        assert cluster.call("risk/summary", {"form": 1}, node=node).status == 400
        assert cluster.call("risk/summary", ALL_TIME, node=node, token=stranger).status == 403
        assert cluster.call("risk/typo", ALL_TIME, node=node).status == 404
    page.command("Page.reload")
    expected = [
        ["risk", "POST /summary", "400", "from the service", "30"],
        ["risk", "(no route)", "403", "no_right", "30"],
        ["risk", "(no route)", "404", "unknown_route", "30"],
    ]
    eventually(lambda: all(row in (cells(page, "#errors") or []) for row in expected))


def test_the_busiest_and_largest_are_ranked_and_shaded(start_cluster, page):
    cluster = start_cluster(limits={"partial_cache_bytes": 0})
    Ledger(cluster).write(100)
    cluster.insert("activity", ({**activity_row(number), "account_id": 7} for number in range(101, 50_000)))
    hot = cluster.retrying("GET", "/v1/tables/activity/rows?key=7&limit=1").ok()
    sign_in(page, cluster.url(1), cluster.token)

    def first(table):
        cluster.call("risk/velocity", VELOCITY).ok()
        return [row[0] for row in cells(page, table)[:1]]

    for table in ("#busiest-partitions", "#largest-partitions"):
        eventually(lambda table=table: first(table) == [str(hot["partition"])], table)
    eventually(lambda: first("#busiest-nodes") == [str(cluster.status()["partitions"][hot["partition"]]["leader"])])
    assert len(cells(page, "#largest-nodes")) == 3
    for measure in ("size", "load"):
        page.evaluate(f"shade.value = '{measure}'; shade.dispatchEvent(new Event('change'))")
        strong = "[...document.querySelectorAll('#map .cell')].filter(one => getComputedStyle(one).opacity > 0.99)"
        titles = page.evaluate(f"{strong}.map(one => one.title.split(':')[0])")
        assert titles == [f"Partition {hot['partition']}"]


def test_signing_in_with_a_bad_token_without_rights_and_after_another(start_cluster, page):
    cluster = start_cluster()
    Ledger(cluster).write()
    first, second = make_token(cluster, "first", call=["risk"]), make_token(cluster, "second")
    page.command("Page.navigate", url=cluster.url(1))
    eventually(lambda: page.text("#sign-in"))
    page.submit("#sign-in", f"“{first['token']}”")
    assert "without quotes" in page.text("#error") and page.text("#sign-in")

    page.submit("#sign-in", first["token"])
    eventually(lambda: "risk" in page.text("#services"))
    call = cluster.call("risk/summary", ALL_TIME, token=first["token"], headers={"Tallyhost-Receipt": "full"})
    page.submit("#find-call", call.headers["tallyhost-call-id"])
    eventually(lambda: "read 12 partitions" in page.text("#receipt"))
    cluster.retrying("DELETE", f"/v1/principals/first/tokens/{first['id']}").ok()
    eventually(lambda: "unknown or revoked" in page.text("#error"))

    page.submit("#sign-in", second["token"])
    eventually(lambda: page.text("#services") == "This token has no right to call or deploy 1 service.")
    assert page.text("#receipt") == "" and page.evaluate("document.querySelector('#call-id').value") == ""


def test_figures_are_whole_on_a_phone_and_latency_is_fine_near_the_deadline(cluster, page):
    receipt = {"id": 1199, "node": 300, "epoch": 12, "index": 123456789, "rows": 1234567, "run_us": 37507}
    # Each poll finds ten more calls of 427 ms.
    script = """
        const real = fetch;
        let calls = 0;
        window.fetch = async (path, options) => {
          if (path.endsWith("/receipt")) return Response.json({ artifact: "ab", partitions: [RECEIPT] });
          const response = await real(path, options);
          if (path !== "/v1/activity") return response;
          const { bounds_s } = await response.json();
          const buckets = [...bounds_s, Infinity].map(() => 0);
          buckets[bounds_s.findIndex((bound) => bound >= 0.427)] = calls += 10;
          const routes = [{ service: "s", route: "GET /slow", refused: 0, errors: [], buckets }];
          return Response.json({ bounds_s, nodes: [{ id: 1, written_rows: 0, routes }] });
        };"""
    page.command("Page.enable")
    page.command("Page.addScriptToEvaluateOnNewDocument", source=script.replace("RECEIPT", json.dumps(receipt)))
    page.command("Emulation.setDeviceMetricsOverride", width=390, height=800, deviceScaleFactor=1, mobile=True)
    sign_in(page, cluster.url(1), cluster.token)
    page.submit("#find-call", "any")
    assert eventually(lambda: cells(page, "#receipt"))[0][:3] == ["1199", "37.5 ms", "1,234,567"]
    cut = "[...document.querySelectorAll('#receipt td')].filter(cell => cell.getBoundingClientRect().right > 390)"
    assert page.evaluate(f"{cut}.length") == 0
    assert page.evaluate("document.documentElement.scrollWidth") <= 390
    median = eventually(lambda: cells(page, "#routes"))[0][5]
    assert abs(float(median.removesuffix(" ms")) - 427) <= 25


def test_the_monitoring_token_shows_the_state_of_a_healthy_cluster(cluster, page):
    secret = (cluster.dir / "secret").read_bytes().strip()
    page.command("Page.navigate", url=cluster.url(1))
    eventually(lambda: page.text("#sign-in"))
    page.submit("#sign-in", hmac.digest(secret, b"tallyhost monitoring token", "sha256").hex())
    eventually(lambda: "opens only the cluster's state" in page.text("#error"))
    assert len(cells(page, "#nodes")) >= 3


def test_look_ups_leave_the_page_with_the_rights(start_cluster, page):
    cluster = start_cluster(nodes=1)
    Ledger(cluster).write()
    token = make_token(cluster, "analyst", call=["risk"], read=["activity"])["token"]
    call = cluster.call("risk/summary", ALL_TIME, token=token, headers={"Tallyhost-Receipt": "full"})
    sign_in(page, cluster.url(1), token)
    page.submit("#find-call", call.headers["tallyhost-call-id"])
    page.submit("#find-sources", "activity")
    eventually(lambda: cells(page, "#receipt") and "has no sources" in page.text("#sources"))
    cluster.retrying("PUT", "/v1/principals/analyst", {}).ok()
    eventually(lambda: page.text("#receipt") == page.text("#sources") == "This token can no longer read that.")
