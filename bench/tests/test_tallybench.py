"""The driver and its oracle against a mock whose answers come from DuckDB. TALLYBENCH names the program."""

import json
import os
import subprocess
from collections import Counter, defaultdict
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from mock_cluster import MockCluster

PROGRAM = os.environ.get("TALLYBENCH", Path(__file__).resolve().parents[2] / "build/bin/tallybench")
ROWS = 60_000
DAY_US = 86_400_000_000
# 47 s of a small ledger. The windows shrink with it, and the deadline is far enough off not to matter.
LEDGER = ["--rows", ROWS, "--merchants", 500, "--body-rows", 7000, "--accounts", 3000]
CALLS = ["--window-scale", 0.0005, "--check-threads", 2]
RUN = [*CALLS, "--rate", 40, "--seconds", 1, "--warmup", 0, "--write-rate", 2000, "--deadline-ms", 30_000]
QUICK = [*RUN, "--min-exact", 0]
# A year of a few of the accounts: a row comes every nine minutes.
YEAR = ["--size", "share", "--rows", ROWS, "--slice", 670_000, "--accounts", 300_000, "--merchants", 500]
HISTORY = ["--mix", "history", "--check-threads", 2, "--warmup", 0, "--deadline-ms", 30_000, "--write-rows", 50]
VOID = 3


def tallybench(cluster, folder, *arguments, status=0):
    target = ["--url", cluster.urls, "--token", "secret", "--json", "out.json"]
    done = subprocess.run(
        [PROGRAM, *map(str, arguments), *target], cwd=folder, capture_output=True, text=True, check=False
    )
    assert done.returncode == status, done.stdout + done.stderr
    return done.stderr if status == 1 else json.loads((folder / "out.json").read_text())


@pytest.fixture
def cluster():
    with closing(MockCluster()) as mock:
        yield mock


@pytest.fixture
def bench(cluster, tmp_path):
    for part in ("0/2", "1/2"):
        tallybench(cluster, tmp_path, "load", *LEDGER, "--part", part)
    assert cluster.ledger.stored == set(range(ROWS))
    return lambda *arguments, **options: tallybench(cluster, tmp_path, *arguments, **options)


def test_oracle_agrees_with_duckdb_while_rows_arrive(bench, cluster):
    first = bench("run", *RUN, "--min-exact", 25)
    assert all(first["check"]["classes"][name]["exact"] >= 20 for name in "ABCD")
    assert first["overall"]["on_time"] == first["overall"]["offered"] > 0
    written = len(cluster.ledger.stored)
    bench("run", *QUICK, "--whales")
    assert len(cluster.ledger.stored) > written > ROWS
    assert cluster.ledger.stored == set(range(len(cluster.ledger.stored)))


@pytest.fixture
def year(cluster, tmp_path):
    tallybench(cluster, tmp_path, "load", *YEAR, "--random-ids")
    return lambda *arguments, **options: tallybench(cluster, tmp_path, *arguments, **options)


def test_oracle_agrees_with_duckdb_over_a_year_while_rows_are_replaced(year):
    for _ in range(2):  # the second run must know of the first one's replacements
        report = year("run", *HISTORY, "--rate", 40, "--seconds", 1, "--write-rate", 1000, "--min-exact", 20)
        assert report["replaces"]["rows_s"] == pytest.approx(report["writes"]["rows_s"] / 20, abs=1)
        assert all(report["check"]["classes"][name]["exact"] >= 10 for name in "EFGHI")


@pytest.mark.parametrize("ids", [[], ["--string-ids"]])
def test_oracle_agrees_with_duckdb_on_the_desk_mix_and_the_variants(cluster, tmp_path, ids):
    tallybench(cluster, tmp_path, "load", *YEAR, "--risky-merchants", *ids)
    options = [*HISTORY[2:], "--menu", 500, "--zone-minutes", 345, "--seconds", 1, "--write-rate", 500, "--rate", 10]
    for traffic, names in ((["--mix", "desk"], "EFGHIKL"), (["--class", "J"], "J")):
        report = tallybench(cluster, tmp_path, "run", *traffic, *options, "--min-exact", 30, "--seed", 1)
        assert all(report["check"]["classes"][name]["exact"] >= 10 for name in names)
    merchants = "SELECT avg((kind = 'chargeback')::INT) FROM activity GROUP BY merchant_id HAVING count(*) > 100"
    rates = [rate for (rate,) in cluster.ledger.database.execute(merchants).fetchall()]
    assert np.median(rates) < 0.02 < 0.06 < max(rates)


@pytest.mark.parametrize("traffic", ["J", "K", "L"])
def test_each_spoiled_answer_of_the_desk_mix_is_found(year, cluster, traffic):
    spoiled = []

    def spoil(answer):
        places = [answer] if "sum" in answer else next(iter(answer.values()), [])
        if places:
            places[-1][next(name for name in ("sum", "count", "change", "accounts") if name in places[-1])] += 1
            spoiled.append(answer)
        return answer

    cluster.tamper = spoil
    options = ["--class", traffic, "--rate", 0, "--seconds", 0.1, "--write-rate", 0, "--min-exact", 30]
    assert year("run", *HISTORY, *options, status=VOID)["check"]["wrong"] == len(spoiled)


def test_new_filters_pass_half_of_the_rows(year):
    checked = year("new-filters", "--calls", 1, "--check-threads", 2)["check"]["classes"]["N"]
    assert checked["exact"] == 6
    assert checked["rows_matched"] == pytest.approx(ROWS / 2 * (1 + 30 / 365) / 2, rel=0.12)


def test_the_variants_of_the_calls_have_the_stated_shape(tmp_path):
    command = [PROGRAM, "export", tmp_path, *YEAR, "--mix", "history", "--menu", 500, "--zone-minutes", 345]
    subprocess.run([*map(str, command), "--calls", "50000", "--answers", "0"], check=True, capture_output=True)
    calls = json.loads((tmp_path / "H.json").read_text())["calls"]
    assert {(call["from_us"] + 345 * 60_000_000) % DAY_US for call in calls} == {0}
    menu = {
        tuple((name, call[name]) for name in ("min_amount", "min_risk", "country") if name in call)
        for call in calls
        if call["to_us"] - call["from_us"] > DAY_US
    }
    assert Counter(map(len, menu)) == pytest.approx({0: 1, 1: 450, 2: 50}, abs=10)


@pytest.mark.parametrize("traffic", ["F", "G"])
def test_lost_replacements_void_the_run(year, cluster, traffic):
    cluster.loses_replaces = True
    options = ["--class", traffic, "--rate", 0, "--seconds", 1, "--write-rate", 2000, "--min-exact", 20]
    assert year("run", *HISTORY, *options, status=VOID)["check"]["wrong"] > 0


def test_replacements_left_in_doubt_are_written_before_the_next_run(year, tmp_path):
    state = json.loads((tmp_path / "tallybench.json").read_text())
    state["rows_sent"], state["ledger"]["replacing"] = ROWS + 3000, [[ROWS, ROWS + 3000]]
    (tmp_path / "tallybench.json").write_text(json.dumps(state))
    options = ["--class", "F", "--rate", 0, "--seconds", 0.1, "--write-rate", 0, "--min-exact", 20]
    assert year("run", *HISTORY, *options)["check"]["classes"]["F"]["exact"] > 10


def test_the_history_mix_has_the_stated_shape(tmp_path):
    command = [PROGRAM, "export", tmp_path, *YEAR, "--mix", "history", "--calls", 20_000]
    subprocess.run([*map(str, command), "--answers", "0"], check=True, capture_output=True)
    calls = json.loads((tmp_path / "mix.json").read_text())["calls"]
    shares = {name: count / len(calls) for name, count in Counter(call["type"] for call in calls).items()}
    assert shares == pytest.approx({"E": 0.4, "F": 0.2, "G": 0.2, "H": 0.15, "I": 0.05}, abs=0.02)
    days = defaultdict(set)
    filters = defaultdict(list)
    for call in calls:
        length = (call["to_us"] - call["from_us"]) / DAY_US
        days[call["type"]].add(length)
        filters[tuple((name, call[name]) for name in ("min_amount", "min_risk", "country") if name in call)] += [length]
    assert days["E"] == {1, 7, 30, 90}
    assert days["F"] == days["G"] == {1 / 24, 1, 7, 30, 90, 365}
    assert days["H"] == {1, 7, 28, 30, 31}
    assert all(call["from_us"] % DAY_US == 0 for call in calls if call["type"] == "H")
    assert len(filters.pop(())) / len(calls) == pytest.approx(0.5, abs=0.02)
    menu = Counter(key[0][0] for key, lengths in filters.items() if len(lengths) > 1)
    assert menu == {"min_amount": 6, "min_risk": 3, "country": 7}
    unseen = [lengths[0] for lengths in filters.values() if len(lengths) == 1]
    assert len(unseen) / len(calls) == pytest.approx(0.01, abs=0.004)
    assert max(unseen) == 1


def test_idle_checks_velocity_and_replays(bench, cluster):
    report = bench("idle", "--calls", 3, "--window-scale", 0.02, "--check-threads", 2)
    assert report["check"]["classes"]["V"]["exact"] > 0
    assert len(cluster.attempts) == len(cluster.results) + 8


@pytest.mark.parametrize("traffic", ["A", "B", "C", "D", "V"])
def test_one_answer_off_by_one_voids_the_run(bench, cluster, traffic):
    spoiled = []

    def spoil_once(answer):
        if not spoiled and (answer.get("count") or answer.get("top")):
            place = answer["top"][-1] if "top" in answer else answer
            place[next(name for name in ("max", "peak", "sum") if name in place)] -= 1
            spoiled.append(answer)
        return answer

    cluster.tamper = spoil_once
    report = bench("run", *CALLS, "--class", traffic, "--write-rate", 0, "--rate", 0, "--seconds", 0.1,
                   "--deadline-ms", 30_000, "--min-exact", 10, status=VOID)  # fmt: skip
    assert report["check"]["wrong"] == 1
    assert json.loads(report["check"]["examples"][0]["got"]) == spoiled[0]


@pytest.mark.parametrize("status", [0, VOID])
def test_saved_answers_are_checked_later(year, cluster, tmp_path, status):
    cluster.loses_replaces = status == VOID
    calls = ["--rate", 60, "--seconds", 1, "--write-rate", 2000, "--min-exact", 10]
    assert year("run", *HISTORY, *calls, "--save-answers", "answers.json")["check"]["classes"] == {}
    command = [PROGRAM, "check", "answers.json", "--check-threads", "2", "--json", "check.json"]
    assert subprocess.run(command, cwd=tmp_path, check=False).returncode == status
    classes = json.loads((tmp_path / "check.json").read_text())["check"]["classes"]
    assert all(classes[name]["exact"] > 0 for name in "FGHI")


def test_lost_writes_void_the_run(bench, cluster):
    cluster.loses_writes = True
    assert bench("run", *RUN, "--class", "B", "--min-exact", 10, status=VOID)["check"]["wrong"] > 0


def test_late_rows_of_another_writer_race_a_window_that_has_ended(bench, cluster, tmp_path):
    # This driver knows of half the rows. Of the rest, only late ones fall into its windows.
    state = tmp_path / "tallybench.json"
    state.write_text(json.dumps(json.loads(state.read_text()) | {"rows": ROWS // 2, "rows_sent": ROWS // 2}))
    options = ["--check-threads", 2, "--class", "B", "--rate", 0, "--seconds", 0.1, "--deadline-ms", 30_000]
    assert bench("run", *options, "--min-exact", 10, "--foreign-writes")["check"]["classes"]["B"]["bounds"] > 0
    assert bench("run", *options, "--min-exact", 10, "--write-rate", 0, status=VOID)["check"]["wrong"] > 0


@pytest.mark.parametrize(("fault", "options"), [("break", []), ("refuse", ["--retry-refusals"])])
def test_a_failed_call_moves_to_another_node_under_its_key(bench, cluster, fault, options):
    cluster.nodes[0].fault = fault
    overall = bench("run", *QUICK, *options)["overall"]
    ports = defaultdict(list)
    for key, port in cluster.attempts:
        ports[key].append(port)
    assert overall["attempts"] > overall["offered"] == overall["on_time"] == len(ports)
    assert all(tried[-1] == cluster.nodes[1].server_port for tried in ports.values())


def test_a_silent_node_is_hedged(bench, cluster):
    cluster.nodes[0].fault = "hang"
    overall = bench("run", *CALLS, "--rate", 20, "--seconds", 1, "--warmup", 0, "--min-exact", 0, "--write-rate", 0,
                    "--deadline-ms", 3000, "--hedge-ms", 100)["overall"]  # fmt: skip
    assert overall["attempts"] > overall["offered"] == overall["on_time"]


def test_refusals_are_misses_and_the_schedule_is_followed(bench, cluster):
    for node in cluster.nodes:
        node.fault = "refuse"
    report = bench("run", *CALLS, "--rate", "30:1s,0:1s,300:1s", "--deadline-ms", 30_000, "--seed", 1)
    low, none, high = (second["offered"] for second in report["timeline"])
    assert (low, none, high) == (pytest.approx(30, abs=20), 0, pytest.approx(300, abs=60))
    assert report["overall"]["misses"] == {"unavailable/overloaded": low + high}


@pytest.mark.parametrize("new_keys", [False, True])
def test_a_refused_call_is_retried_under_its_key_or_a_new_one(bench, cluster, new_keys):
    cluster.nodes[0].fault = "refuse"
    options = [
        "--rate",
        50,
        "--seconds",
        1,
        "--warmup",
        0,
        "--min-exact",
        0,
        "--write-rate",
        0,
        "--deadline-ms",
        30_000,
    ]
    overall = bench("run", *CALLS, *options, "--retry-refusals", *["--new-keys"] * new_keys)["overall"]
    assert overall["attempts"] > overall["offered"] == overall["on_time"]
    assert len({key for key, _ in cluster.attempts}) == overall["attempts" if new_keys else "offered"]


def test_principals_take_turns_to_call(bench):
    options = ["--rate", 50, "--seconds", 1, "--warmup", 0, "--min-exact", 0, "--deadline-ms", 30_000, "--threads", 1]
    overall = bench("run", *CALLS, *options, "--call-tokens", "secret,unknown")["overall"]
    assert overall["misses"] == {"unauthenticated/token": pytest.approx(overall["offered"] / 2, abs=1)}


def test_goodput_is_zero_when_every_call_is_refused(bench, cluster):
    for node in cluster.nodes:
        node.fault = "refuse"
    report = bench("goodput", *CALLS, "--start", 20, "--probe", 0.2, "--warmup", 0)
    assert report["goodput"] == 0
    assert [trial["rate"] for trial in report["trials"]] == [20, 10, 5]


def test_rows_left_in_doubt_are_written_before_the_next_run(bench, cluster, tmp_path):
    state = tmp_path / "tallybench.json"
    state.write_text(json.dumps(json.loads(state.read_text()) | {"rows_sent": ROWS + 5000}))
    bench("run", *QUICK)
    assert cluster.ledger.stored >= set(range(ROWS + 5000))


def test_https(tmp_path):
    certificate, key = tmp_path / "cert.pem", tmp_path / "key.pem"
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=mock -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-out", certificate, "-keyout", key], check=True, capture_output=True)
    with closing(MockCluster((certificate, key))) as cluster:
        assert tallybench(cluster, tmp_path, "load", *LEDGER, "--ca", certificate)["rows"] == ROWS
        report = tallybench(cluster, tmp_path, "run", *QUICK, "--write-rows", 50, "--ca", certificate)
        assert report["overall"]["on_time"] > 0


def test_the_ledger_has_the_stated_shape(tmp_path):
    command = [PROGRAM, "export", tmp_path, "--rows", "1140000", "--calls", "1", "--answers", "0"]
    subprocess.run(command, check=True, capture_output=True)
    ts, amount, account, merchant = (
        np.load(tmp_path / f"{n}.npy") for n in ("ts", "amount", "account_id", "merchant_id")
    )
    lateness = np.maximum.accumulate(ts) - ts
    assert ts.max() - np.median(ts[:11]) == pytest.approx(900e6, rel=1e-4)
    assert (lateness > 0).mean() == pytest.approx(0.02, rel=0.03)
    assert lateness.max() == pytest.approx(3600e6, rel=0.01)
    assert (amount < 0).mean() == pytest.approx(0.08, rel=0.02)
    assert np.log(np.abs(amount)).std() == pytest.approx(1.5, rel=0.01)
    for column, size, exponent in ((account, 10**7, 0.8), (merchant, 200_000, 1.0)):
        weights = np.arange(1, size + 1) ** -exponent
        counts = np.sort(np.unique(column, return_counts=True)[1])[::-1]
        assert counts[:3] / len(column) == pytest.approx(weights[:3] / weights.sum(), rel=0.05)
        assert len(counts) == pytest.approx(-np.expm1(-len(column) * weights / weights.sum()).sum(), rel=0.01)
