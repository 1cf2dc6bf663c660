"""The variants of the history mix: what they ask and write, and that the oracle follows them."""

import json
import subprocess
from collections import Counter, defaultdict

import numpy as np
import pytest
from test_tallybench import DAY_US, HISTORY, PROGRAM, VOID, YEAR, cluster, tallybench  # noqa: F401

CALLS_A_SECOND = 2000  # of an export
BACKFILL = ["--backfill-rate", 3000]
VARIANTS = {
    "fresh": ([], ["--fresh"]),
    "zipf-0.8": (["--merchant-skew", 0.8], []),
    "drift": (["--drift"], []),
    "reports": (["--string-ids"], ["--reports", *BACKFILL]),
    "edits": ([], ["--edits"]),
}


def exported_calls(folder, *options, name="mix"):
    command = [PROGRAM, "export", folder, *YEAR, "--mix", "history", "--answers", 0, *options]
    subprocess.run(list(map(str, command)), check=True, capture_output=True)
    return json.loads((folder / f"{name}.json").read_text())["calls"]


def shares(values):
    counts = Counter(values)
    return {value: count / counts.total() for value, count in counts.items()}


def filter_of(call):
    return tuple((name, call[name]) for name in ("min_amount", "min_risk", "country") if name in call)


def days_of(call):
    return (call["to_us"] - call["from_us"]) / DAY_US


def test_fresh_calls_have_a_list_or_a_window_of_their_own(tmp_path):
    calls = exported_calls(tmp_path, "--fresh", "--calls", 5000, "--seed", 1)
    assert shares(call["type"] for call in calls) == pytest.approx({"E": 0.4, "I": 0.6}, abs=0.03)
    starts = [call["from_us"] for call in calls if "list" not in call]
    assert len(set(starts)) == len(starts)


def test_merchants_follow_the_stated_law(tmp_path):
    exported_calls(tmp_path, "--merchant-skew", 0.8, "--calls", 1)
    counts = np.sort(np.bincount(np.load(tmp_path / "merchant_id.npy")))[::-1]
    weights = np.arange(1, 501) ** -0.8
    assert counts[:3] / counts.sum() == pytest.approx(weights[:3] / weights.sum(), rel=0.06)


def test_one_filter_gets_a_new_value_every_three_seconds(tmp_path):
    step = 3 * CALLS_A_SECOND
    calls = exported_calls(tmp_path, "--edits", "--calls", 8 * step, "--seed", 1)
    menus, lengths = [], defaultdict(set)
    for first in range(0, len(calls), step):
        menus.append({filter_of(call) for call in calls[first : first + step] if days_of(call) > 1} - {()})
    for call in calls:
        lengths[filter_of(call)].add(days_of(call))
    for at, menu in enumerate(menus[1:], 1):
        assert Counter(each[0][0] for each in menu) == {"min_amount": 6, "min_risk": 3, "country": 7}
        assert len(menu - menus[at - 1]) == len(menu.difference(*menus[:at])) == 1
    assert all(lengths[each] >= {1, 7, 30, 90, 365} for each in menus[4] - menus[0])
    others = exported_calls(tmp_path, "--edits", "--calls", 2 * step, "--seed", 2, "--menu-seed", 1)
    assert {filter_of(call) for call in others[step:] if days_of(call) > 1} - {()} != menus[1]


def test_calendar_windows_move_to_another_zone_every_minute(tmp_path):
    calls = exported_calls(tmp_path, "--moving-zones", "--calls", 60 * CALLS_A_SECOND + 1, name="H")
    zones = [call["from_us"] % DAY_US for call in calls]
    assert np.count_nonzero(np.diff(zones)) == 1
    assert all(zone % (DAY_US // 96) == 0 for zone in zones)


def drifting_columns(folder, *options):
    command = [PROGRAM, "export", folder, "--size", "share", "--drift", "--calls", 0, *options]
    subprocess.run(list(map(str, command)), check=True, capture_output=True)
    return (np.load(folder / f"{name}.npy") for name in ("ts", "merchant_id", "country"))


def test_a_drifting_ledger_has_seasons_and_usual_countries(tmp_path):
    ts, merchant, country = drifting_columns(tmp_path, "--rows", 700_000, "--slice", 5472, "--merchant-skew", 2)
    assert (ts.max() - ts[0]) / DAY_US == pytest.approx(35, abs=0.01)
    by_hour, by_day = np.bincount(ts * 24 // DAY_US % 24), np.bincount((ts // DAY_US + 3) % 7)
    assert by_hour[17] > 5 * by_hour[3]
    assert by_day[4] > 1.5 * by_day[6]
    usual = [np.bincount(country[merchant == each]) for each in np.argsort(np.bincount(merchant))[-10:]]
    assert all(0.75 < counts.max() / counts.sum() < 0.9 for counts in usual)
    assert len({counts.argmax() for counts in usual}) > 3


def test_a_quarter_of_the_heavy_merchants_change_in_a_month(tmp_path):
    ts, merchant, _ = drifting_columns(tmp_path, "--rows", 3_200_000, "--slice", 1094, "--merchant-skew", 1.2)
    day = (ts - ts[0]) // DAY_US
    first, later = (set(np.argsort(np.bincount(merchant[day == each]))[-300:]) for each in (0, 30))
    assert len(first - later) / len(first) == pytest.approx(0.28, abs=0.07)  # a few change places by chance


def test_an_unknown_merchant_takes_the_lead_during_a_run(cluster, tmp_path):  # noqa: F811
    tallybench(cluster, tmp_path, "load", *YEAR[:2], "--rows", 20_000, "--drift")
    options = ["--rate", 0, "--seconds", 0.6, "--write-rate", 5000, "--min-exact", 5]
    tallybench(cluster, tmp_path, "run", *HISTORY, *options, "--seed", 1)
    (row,) = json.loads((tmp_path / "tallybench.json").read_text())["ledger"]["takeovers"]
    query = f"SELECT count(*) FILTER (txn_id < {row}) FROM activity GROUP BY merchant_id"
    earlier_rows = cluster.ledger.database.execute(f"{query} ORDER BY count(*) FILTER (txn_id >= {row}) DESC")
    assert earlier_rows.fetchone() == (0,)


def test_reports_ask_for_calendar_windows_in_a_dozen_zones_and_for_other_tops(tmp_path):
    calls = exported_calls(tmp_path, "--reports", "--calls", 10_000, "--seed", 1)
    zones = [call["from_us"] % DAY_US for call in calls if call["from_us"] % (DAY_US // 96) == 0]
    assert len(set(zones)) == 12
    assert len(zones) / len(calls) == pytest.approx(0.79, abs=0.02)
    tops = [call for call in calls if call["route"] != "summary"]
    assert shares(call.get("k", 20) for call in tops) == pytest.approx(dict.fromkeys((10, 20, 100), 1 / 3), abs=0.03)
    rankings = shares(call.get("ranking", "sum") for call in tops)
    assert rankings == pytest.approx({"sum": 0.8, "count": 0.1, "lowest": 0.1}, abs=0.03)
    others = exported_calls(tmp_path, "--reports", "--calls", 200, "--seed", 2, name="H")
    assert {call["from_us"] % DAY_US for call in others} != set(zones)


def test_a_backfill_inserts_changes_and_deletes_rows_of_the_last_two_months(cluster, tmp_path):  # noqa: F811
    tallybench(cluster, tmp_path, "load", *YEAR)
    execute = cluster.ledger.database.execute
    execute("CREATE TABLE loaded AS FROM activity")
    options = [*HISTORY, *BACKFILL, "--no-replaces", "--rate", 0, "--min-exact", 0, "--seed", 1]
    report = tallybench(cluster, tmp_path, "run", *options, "--seconds", 0.9, "--write-rate", 1000)
    (backfill,) = json.loads((tmp_path / "tallybench.json").read_text())["ledger"]["backfills"]
    each_action = backfill["end"] - backfill["first"]  # a new row brings three corrections
    for name, rows in {
        "backdated": "activity ANTI JOIN loaded USING (account_id, txn_id) WHERE txn_id < 60000",
        "replaces": "activity JOIN loaded USING (account_id, txn_id, ts) WHERE activity.amount != loaded.amount",
        "deletes": "loaded ANTI JOIN activity USING (account_id, txn_id)",
    }.items():
        count, oldest = execute(f"SELECT count(*), min(txn_id) FROM {rows}").fetchone()
        assert count == pytest.approx(report[name]["rows"], rel=0.12)
        assert count == pytest.approx(each_action, rel=0.25)
        assert oldest == pytest.approx(60_000 * (1 - 61 / 367), abs=200)


@pytest.mark.parametrize("loss", ["loses_deletes", "loses_replaces", "loses_writes"])
def test_a_lost_part_of_a_backfill_voids_the_run(cluster, tmp_path, loss):  # noqa: F811
    tallybench(cluster, tmp_path, "load", *YEAR)
    state = json.loads((tmp_path / "tallybench.json").read_text())
    # The rows that bring this backfill are stored, and it is in doubt.
    state["rows"] -= 100
    state["ledger"]["backfills"] = [{"stored": 59_000, "first": 59_900, "end": 60_000, "every": 10, "corrections": 300}]
    options = [*HISTORY, "--class", "F", "--rate", 0, "--seconds", 0.1, "--write-rate", 0, "--min-exact", 20]
    for is_lost in (True, False):
        setattr(cluster, loss, is_lost)
        (tmp_path / "tallybench.json").write_text(json.dumps(state))
        tallybench(cluster, tmp_path, "run", *options, status=VOID if is_lost else 0)


@pytest.mark.parametrize(("ledger", "traffic"), VARIANTS.values(), ids=VARIANTS)
def test_the_oracle_finds_the_spoiled_answers_and_no_others(cluster, tmp_path, ledger, traffic):  # noqa: F811
    tallybench(cluster, tmp_path, "load", *YEAR, *ledger)
    options = [*HISTORY, *traffic, "--seconds", 0.5, "--min-exact", 20]
    report = tallybench(cluster, tmp_path, "run", *options, "--rate", 40, "--write-rate", 1000)
    assert all(tally["exact"] > 0 for tally in report["check"]["classes"].values())
    spoiled = []

    def spoil(answer):
        for place in (answer.get("top") or answer.get("rows") or [answer])[-1:]:
            for name in [name for name in ("sum", "count") if name in place][:1]:
                place[name] += 1
                spoiled.append(answer)
        return answer

    cluster.tamper = spoil
    report = tallybench(cluster, tmp_path, "run", *options, "--rate", 0, "--write-rate", 0, status=VOID)
    assert report["check"]["wrong"] == len(spoiled)


def test_saved_reports_are_checked_later(cluster, tmp_path):  # noqa: F811
    tallybench(cluster, tmp_path, "load", *YEAR, "--drift")
    options = ["--reports", *BACKFILL, "--class", "G", "--rate", 0, "--seconds", 0.5, "--write-rate", 1000]
    tallybench(cluster, tmp_path, "run", *HISTORY, *options, "--min-exact", 40, "--save-answers", "answers.json")
    subprocess.run([PROGRAM, "check", "answers.json", "--json", "check.json"], cwd=tmp_path, check=True)
    assert json.loads((tmp_path / "check.json").read_text())["check"]["classes"]["G"]["exact"] > 20
