"""The variants of the history mix: what they ask and write, and that the oracle follows them."""

import json
import subprocess
from collections import Counter, defaultdict

import numpy as np
import pytest
from test_tallybench import DAY_US, HISTORY, PROGRAM, VOID, YEAR, cluster, tallybench  # noqa: F401

CALLS_A_SECOND = 2000  # of an export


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


@pytest.mark.parametrize(("ledger", "traffic"), [([], ["--fresh"]), (["--merchant-skew", 0.8], []), ([], ["--edits"])])
def test_the_oracle_finds_the_spoiled_answers_and_no_others(cluster, tmp_path, ledger, traffic):  # noqa: F811
    tallybench(cluster, tmp_path, "load", *YEAR, *ledger)
    options = [*HISTORY, *traffic, "--seconds", 0.5, "--min-exact", 10]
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
