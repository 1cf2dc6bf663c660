"""What `status` and the console say when things go wrong, and when they do not."""

import contextlib
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from browser import Browser
from harness import RISK_SERVICE, ROOT, eventually
from traffic import ALL_TIME, Ledger, activity_row

VELOCITY = {**ALL_TIME, "window_s": 60}


@pytest.fixture
def browser(tmp_path):
    with contextlib.closing(Browser(tmp_path / "profile")) as browser:
        yield browser
        assert not [event for event in browser.events if event["method"] == "Runtime.exceptionThrown"]


def sign_in(browser, url, token):
    browser.command("Page.navigate", url=url)
    eventually(lambda: browser.text("#sign-in"))
    browser.submit("#sign-in", token)
    eventually(lambda: browser.text("#nodes"))


def cells(browser, table):
    rows = f"[...document.querySelectorAll('{table} tr')]"
    return browser.evaluate(f"{rows}.slice(1).map(row => [...row.cells].map(cell => cell.innerText))")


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


def test_calls_that_time_out_are_a_problem_until_they_succeed(start_cluster, browser):
    cluster = start_cluster()
    ledger = Ledger(cluster)
    for _ in range(10):
        ledger.write(10_000)
    cluster.await_healthy()
    sign_in(browser, cluster.url(2), cluster.token)

    def time_out_and(look):
        for _ in range(5):
            cluster.request("POST", "/services/risk/velocity", VELOCITY, headers={"Tallyhost-Deadline-Ms": "1"})
        return "calls to risk POST /velocity failed" in (seen := look()) and "All is well" not in seen

    eventually(lambda: time_out_and(lambda: cluster.cli("status").stdout))
    eventually(lambda: time_out_and(lambda: browser.text("#problems")))
    for _ in range(64):
        cluster.call("risk/velocity", VELOCITY).ok()
    assert "failed" not in cluster.cli("status").stdout


def test_the_row_total_does_not_fall_with_the_nodes(start_cluster, browser):
    cluster = start_cluster(nodes=5, partitions=30)
    Ledger(cluster).write(3000)
    cluster.cli("table", "purge", "activity")  # Every replica has then applied the write.
    sign_in(browser, cluster.url(1), cluster.token)
    for down, expected in [((4, 5), "3000 rows in [^,]*$"), ((2, 3), r"the rows of \d+ partitions that cannot be")]:
        cluster.kill(*down)
        assert re.search(expected, cluster.cli("status", check=False).stdout.splitlines()[0])
        eventually(lambda down=down: str(down[1]) in browser.text("#problems").partition("Not answering")[2][:25])
        assert ("cannot be counted" if 2 in down else "3,000 rows in 30 partitions") in browser.text("#summary")


def test_a_page_whose_node_dies_says_so_and_leads_to_the_others(start_cluster, browser):
    cluster = start_cluster()
    sign_in(browser, cluster.url(2), cluster.token)
    cluster.kill(2)
    eventually(lambda: "Node 2, which serves this page, does not answer" in browser.text("#error"))
    assert re.search(r"figures are from .*\d:\d\d", browser.text("#error"))
    assert "All is well" not in browser.text("body")
    dimmed = "[...document.querySelectorAll('main > *')].every(part => getComputedStyle(part).opacity < 0.5)"
    assert browser.evaluate(dimmed)
    links = browser.evaluate("[...document.querySelectorAll('#error a')].map(link => link.href)")
    assert links == [f"{cluster.url(node)}/" for node in (1, 3)]
    cluster.start(2)
    eventually(lambda: not browser.text("#error") and not browser.evaluate(dimmed))


def test_routes_show_before_their_first_call_and_refusals_stay_counted(start_cluster, browser):
    cluster = start_cluster()
    Ledger(cluster)
    cluster.create_table("readings", json.loads((ROOT / "examples/sensors/tables/readings.json").read_text()))
    cluster.deploy("sensors", RISK_SERVICE.with_name("sensors.wasm"))
    stranger = make_token(cluster, "stranger")["token"]
    sign_in(browser, cluster.url(1), cluster.token)
    reuse = {route: reuses for _, route, reuses, *_ in cells(browser, "#routes")}
    assert [reuse[route] for route in ("POST /summary", "POST /velocity", "GET /balance")] == ["yes", "no", "no"]

    for number in range(30):
        node = number % 3 + 1
        assert cluster.call("risk/summary", {"form": 1}, node=node).status == 400
        assert cluster.call("risk/summary", ALL_TIME, node=node, token=stranger).status == 403
        assert cluster.call("risk/typo", ALL_TIME, node=node).status == 404
    browser.command("Page.reload")
    expected = [
        ["risk", "POST /summary", "400", "from the service", "30"],
        ["risk", "(no route)", "403", "no_right", "30"],
        ["risk", "(no route)", "404", "unknown_route", "30"],
    ]
    eventually(lambda: all(row in (cells(browser, "#errors") or []) for row in expected))


def test_the_busiest_and_largest_are_ranked_and_shaded(start_cluster, browser):
    cluster = start_cluster(limits={"partial_cache_bytes": 0})
    Ledger(cluster).write(100)
    cluster.insert("activity", ({**activity_row(number), "account_id": 7} for number in range(101, 50_000)))
    hot = cluster.retrying("GET", "/v1/tables/activity/rows?key=7&limit=1").ok()
    sign_in(browser, cluster.url(1), cluster.token)

    def first(table):
        cluster.call("risk/velocity", VELOCITY).ok()
        return [row[0] for row in cells(browser, table)[:1]]

    for table in ("#busiest-partitions", "#largest-partitions"):
        eventually(lambda table=table: first(table) == [str(hot["partition"])], table)
    eventually(lambda: first("#busiest-nodes") == [str(cluster.status()["partitions"][hot["partition"]]["leader"])])
    assert len(cells(browser, "#largest-nodes")) == 3
    for measure in ("size", "load"):
        browser.evaluate(f"shade.value = '{measure}'; shade.dispatchEvent(new Event('change'))")
        strong = "[...document.querySelectorAll('#map .cell')].filter(one => getComputedStyle(one).opacity > 0.99)"
        titles = browser.evaluate(f"{strong}.map(one => one.title.split(':')[0])")
        assert titles == [f"Partition {hot['partition']}"]


def test_signing_in_with_a_bad_token_without_rights_and_after_another(start_cluster, browser):
    cluster = start_cluster()
    Ledger(cluster).write()
    first, second = make_token(cluster, "first", call=["risk"]), make_token(cluster, "second")
    browser.command("Page.navigate", url=cluster.url(1))
    eventually(lambda: browser.text("#sign-in"))
    browser.submit("#sign-in", f"“{first['token']}”")
    assert "without quotes" in browser.text("#error") and browser.text("#sign-in")

    browser.submit("#sign-in", first["token"])
    eventually(lambda: "risk" in browser.text("#services"))
    call = cluster.call("risk/summary", ALL_TIME, token=first["token"], headers={"Tallyhost-Receipt": "full"})
    browser.submit("#find-call", call.headers["tallyhost-call-id"])
    eventually(lambda: "read 12 partitions" in browser.text("#receipt"))
    cluster.retrying("DELETE", f"/v1/principals/first/tokens/{first['id']}").ok()
    eventually(lambda: "unknown or revoked" in browser.text("#error"))

    browser.submit("#sign-in", second["token"])
    eventually(lambda: browser.text("#services") == "This token has no right to call or deploy 1 service.")
    assert browser.text("#receipt") == "" and browser.evaluate("document.querySelector('#call-id').value") == ""


def test_figures_are_whole_on_a_phone_and_latency_is_fine_near_the_deadline(cluster, browser):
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
    browser.command("Page.enable")
    browser.command("Page.addScriptToEvaluateOnNewDocument", source=script.replace("RECEIPT", json.dumps(receipt)))
    browser.command("Emulation.setDeviceMetricsOverride", width=390, height=800, deviceScaleFactor=1, mobile=True)
    sign_in(browser, cluster.url(1), cluster.token)
    browser.submit("#find-call", "any")
    assert eventually(lambda: cells(browser, "#receipt"))[0][:3] == ["1199", "37.5 ms", "1,234,567"]
    cut = "[...document.querySelectorAll('#receipt td')].filter(cell => cell.getBoundingClientRect().right > 390)"
    assert browser.evaluate(f"{cut}.length") == 0
    assert browser.evaluate("document.documentElement.scrollWidth") <= 390
    median = eventually(lambda: cells(browser, "#routes"))[0][5]
    assert abs(float(median.removesuffix(" ms")) - 427) <= 25
