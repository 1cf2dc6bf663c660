"""The console, the metrics that alerts use, and the account of one call."""

import contextlib
import json
import re

from browser import Browser
from harness import ROOT, eventually
from traffic import ALL_TIME, Ledger, Traffic

MARKUP = "<img src=x onerror=document.title=1>"


def test_the_console_shows_a_cluster_at_work_and_a_failure(start_cluster, tmp_path):
    cluster = start_cluster(partitions=120)
    ledger = Ledger(cluster)
    with contextlib.closing(Browser(tmp_path / "profile")) as browser:
        browser.command("Page.navigate", url=cluster.url(2))
        eventually(lambda: browser.text("#sign-in"))
        browser.submit("#sign-in", "wrong")
        eventually(lambda: "unknown or revoked" in browser.text("#error"))
        assert not browser.text("main")

        browser.submit("#sign-in", cluster.token)
        # The traffic enters through another node than the one that serves the page.
        with Traffic(ledger):
            for chart in ("calls", "writes", "latency"):
                eventually(lambda chart=chart: re.search("[1-9]", browser.text(f"#{chart} b")), f"{chart} to show")
            assert "POST /summary" in browser.text("#routes")
        assert "risk" in browser.text("#services")
        assert (browser.count("#nodes tr"), browser.count("#map .cell")) == (4, 120)

        browser.submit("#find-call", MARKUP)
        eventually(lambda: MARKUP in browser.text("#receipt"))
        assert browser.count("img") == 0
        call = cluster.call("risk/summary", ALL_TIME, headers={"Tallyhost-Receipt": "full"})
        browser.submit("#find-call", call.headers["tallyhost-call-id"])
        eventually(lambda: f"matched {ledger.acknowledged:,} rows in 120 partitions" in browser.text("#receipt"))

        cluster.kill(3)
        eventually(lambda: "unreachable" in browser.text("#nodes") and browser.count("#map .warning") == 120)
        assert "node 3" in browser.text("#problems")
        browser.screenshot(tmp_path / "console.png")

        fetched = [
            event["params"]["request"]["url"]
            for event in browser.events
            if event["method"] == "Network.requestWillBeSent"
        ]
        assert fetched and all(url.startswith((cluster.url(2), "data:")) for url in fetched)
        assert not [event for event in browser.events if event["method"] == "Runtime.exceptionThrown"]
        assert "Content Security Policy" not in json.dumps(
            [event for event in browser.events if event["method"] == "Log.entryAdded"]
        )


def test_alerts_and_their_page_name_only_series_that_exist(start_cluster):
    cluster = start_cluster(tls=True)
    ledger = Ledger(cluster)
    ledger.write()
    ledger.check()
    served = set(re.findall(r"^tallyhost_\w+", cluster.retrying("GET", "/metrics").body.decode(), re.MULTILINE))
    served |= {name.removesuffix("_bucket") for name in served}
    for path in ("packaging/alerts.yml", "docs/monitoring.md"):
        named = set(re.findall(r"\btallyhost_\w+", (ROOT / path).read_text()))
        assert named and named <= served


def test_a_critical_alert_needs_no_series_of_a_node():
    """Once its lease has ended, a node that reaches few others refuses a principal's scrapes."""
    rules = (ROOT / "packaging/alerts.yml").read_text().split("- alert:")
    assert any("severity: critical" in rule and "up{" in rule and "tallyhost_" not in rule for rule in rules)


def test_the_metrics_show_a_lost_majority(start_cluster):
    cluster = start_cluster()

    def gauge(name):
        return float(
            re.search(rf"^tallyhost_{name} (\S+)", cluster.request("GET", "/metrics").body.decode(), re.MULTILINE)[1]
        )

    eventually(lambda: gauge("replicas_leaderless") == 0 and gauge("groups_lagging") == 0)
    cluster.kill(3)
    eventually(lambda: gauge("groups_lagging") > 0)
    cluster.kill(2)
    eventually(lambda: gauge("replicas_leaderless") == gauge("replicas"))


def test_a_call_refused_before_its_route_is_known_counts_for_its_service(start_cluster):
    cluster = start_cluster()
    Ledger(cluster)
    assert cluster.call("typo/summary", ALL_TIME).status == 404
    cluster.kill(2, 3)
    assert cluster.request("POST", "/services/risk/summary", ALL_TIME, node=1).retryable
    metrics = cluster.request("GET", "/metrics", node=1).body.decode()
    assert "typo" not in metrics
    assert re.findall(r'_calls_total{outcome="(?:unavailable|deadline)".*service="(\w*)"', metrics) == ["risk"]


def test_a_call_can_be_explained(cluster):
    Ledger(cluster).write()
    lines = cluster.cli("call", "risk/summary", json.dumps(ALL_TIME), "--explain", "--deadline-ms=10000").stdout
    assert json.loads(lines.splitlines()[0])["count"] == 100
    for expected in (r"^scan +[\d.]+", r"^slowest +[\d.]+ +partition \d+", "over 12 partitions"):
        assert re.search(expected, lines, re.MULTILINE)
    causes = "from stored sums|no reuse, as such calls have no stored sums yet"
    served = re.findall(rf"^ *(\d+) +(\d+) +(\d+) +(?:{causes})", lines, re.MULTILINE)
    assert [sum(map(int, column)) for column in zip(*served, strict=True)] == [12, 100, 100]
    assert "over 12 partitions" in cluster.cli("receipt", re.search(r"^Call (\S+)", lines, re.MULTILINE)[1]).stdout
    refused = cluster.cli("call", "risk/summary", '{"form": 1}', check=False)
    assert refused.returncode == 1 and "form" in refused.stdout
