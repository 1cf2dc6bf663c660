"""Deploys and hostile functions on real processes, beside other traffic."""

import contextlib
import hashlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import ROOT, Cluster, eventually, tallyhost

SCHEMA = {
    "columns": [{"name": "id", "type": "int64"}, {"name": "value", "type": "int64"}],
    "partition_by": "id",
    "primary_key": ["id"],
}
ROWS = 2000
TOTAL = sum(range(ROWS))

REFUSALS = {
    "loop": (422, "budget", "cpu", "misbehave"),
    "recursion": (500, "unavailable", "function_trapped", "call stack exhausted, in "),
    "memory": (422, "budget", "memory", "bytes of memory"),
    "pointer": (500, "unavailable", "function_trapped", "out of bounds, in "),
}


@pytest.fixture(scope="module")
def services(tmp_path_factory):
    """The services of tests/services/, built as a user would build them."""

    def build(source):
        (folder := parent / source.stem).mkdir()
        (folder / source.name).write_bytes(source.read_bytes())
        tallyhost("build", folder, "--output", folder / "service.wasm")
        return source.stem, folder / "service.wasm"

    parent = tmp_path_factory.mktemp("services")
    with ThreadPoolExecutor() as pool:
        return dict(pool.map(build, (ROOT / "tests" / "services").glob("*.cc")))


def fill(cluster: Cluster):
    cluster.create_table("numbers", SCHEMA)
    cluster.insert("numbers", ({"id": number, "value": number} for number in range(ROWS)))


@contextlib.contextmanager
def repeating(*actions):
    """Runs each action over and over on a thread of its own. Yields the list of outcomes of each."""
    stop = threading.Event()
    outcomes = [[] for _ in actions]

    def repeat(action, record):
        while not stop.is_set():
            record.append(action())

    with ThreadPoolExecutor(len(actions)) as pool:
        running = [pool.submit(repeat, *pair) for pair in zip(actions, outcomes, strict=True)]
        try:
            yield outcomes
        finally:
            stop.set()
            for each in running:
                each.result()


def check_refusal(response, how):
    status, code, reason, detail = REFUSALS[how]
    problem = response.json()
    assert (response.status, problem["code"], problem["reason"]) == (status, code, reason), problem
    assert detail in problem["detail"]


@pytest.mark.uncached
def test_u1_a_changed_layout_deploys_under_load_with_one_host_lagging_and_one_dead(start_cluster, services):
    cluster = start_cluster(nodes=5, partitions=20, replicas=5)
    fill(cluster)
    cluster.deploy("numbers", services["total_by_sum"])
    hashes = {by: hashlib.sha256(services[f"total_by_{by}"].read_bytes()).hexdigest() for by in ("sum", "excess")}

    def ask(node):
        return lambda: cluster.call("numbers/total", {}, node=node)

    def await_more_answers():
        counts = [len(record) for record in answers]
        eventually(lambda: all(len(record) > count + 20 for record, count in zip(answers, counts, strict=True)))

    with repeating(ask(1), ask(2), ask(3)) as answers:
        await_more_answers()
        cluster.kill(5)
        cluster.pause(4)
        cluster.deploy("numbers", services["total_by_excess"])
        cluster.resume(4)
        await_more_answers()
        cluster.start(5)
        cluster.await_healthy()
        await_more_answers()

    for record in answers:
        for response in record:
            assert response.ok()["total"] == TOTAL
            assert response.headers["tallyhost-artifact"] == hashes[response.json()["by"]]
        assert (record[0].json()["by"], record[-1].json()["by"]) == ("sum", "excess")
    for node in (4, 5):
        assert cluster.call("numbers/total", {}, node=node).ok() == {"by": "excess", "total": TOTAL}


@pytest.mark.serial
def test_u2_hostile_functions_cost_only_their_own_calls(start_cluster, services):
    # The balancer may rightly move a leader off a busy host. Without it, a new epoch can only come from an election.
    cluster = start_cluster(cores=2, limits={"balance_above_percent": 1000})
    fill(cluster)
    cluster.deploy("hostile", services["hostile"])
    cluster.deploy("numbers", services["total_by_sum"])
    epochs = [partition["epoch"] for partition in cluster.await_healthy()["partitions"]]
    new_ids = itertools.count(ROWS)

    def attack(how):
        places = itertools.cycle(["partition", "handler", "reducer"])
        return lambda: cluster.call("hostile/run", {"where": next(places), "how": how})

    def good_call():
        return cluster.request("POST", "/services/numbers/total", {})

    def write():
        return cluster.request("POST", "/v1/tables/numbers/rows", [{"id": next(new_ids), "value": 0}])

    with repeating(good_call, write, *map(attack, REFUSALS)) as (answers, writes, *refusals):
        eventually(lambda: all(len(record) >= 9 for record in refusals), "three rounds of each attack")

    for how, record in zip(REFUSALS, refusals, strict=True):
        for response in record:
            check_refusal(response, how)
    # Each was sent once, with the default deadline.
    assert {response.ok()["total"] for response in answers} == {TOTAL}
    assert {response.ok()["inserted"] for response in writes} == {1}
    assert [partition["epoch"] for partition in cluster.status()["partitions"]] == epochs


@pytest.mark.serial
@pytest.mark.parametrize("where", ["handler", "partition", "reducer"])
def test_u2_many_endless_loops_do_not_starve_another_service(start_cluster, services, where):
    cluster = start_cluster(cores=2)
    fill(cluster)
    cluster.deploy("hostile", services["hostile"])
    cluster.deploy("numbers", services["total_by_sum"])
    cluster.await_healthy()

    def attack():
        return cluster.request("POST", "/services/hostile/run", {"where": where, "how": "loop"}).json()["code"]

    with repeating(*[attack] * 8) as refusals:
        eventually(lambda: any(refusals), "the first refusal")
        answers = [cluster.request("POST", "/services/numbers/total", {}) for _ in range(300)]

    assert {response.ok()["total"] for response in answers} == {TOTAL}
    assert set(itertools.chain(*refusals)) <= {"budget", "deadline", "unavailable"}


@pytest.mark.smoke
def test_u3_no_invocation_sees_an_earlier_one_however_that_ended(start_cluster, services):
    cluster = start_cluster()
    fill(cluster)
    cluster.deploy("hostile", services["hostile"])
    for how, where in itertools.product(REFUSALS, ["handler", "partition", "reducer"]):
        check_refusal(cluster.call("hostile/run", {"where": where, "how": how}), how)
        for _ in range(3):
            assert cluster.call("hostile/run", {"where": "", "how": ""}).ok() == {"rows": ROWS, "traces": 0}


def test_a_rollback_and_the_versions_survive_a_restart_on_an_empty_disk(start_cluster, services):
    cluster = start_cluster()
    fill(cluster)
    cluster.deploy("numbers", services["total_by_sum"])
    cluster.deploy("numbers", services["total_by_excess"])
    cluster.kill(1)
    cluster.wipe(1)
    cluster.start(1)
    cluster.await_healthy()
    cluster.kill(2)
    cluster.retrying("POST", "/v1/services/numbers/rollback", {"version": 1}, node=1).ok()
    assert cluster.call("numbers/total", {}, node=1).ok() == {"by": "sum", "total": TOTAL}


def test_a_refused_deploy_names_its_cause_and_leaves_the_live_version(start_cluster, services):
    cluster = start_cluster()
    wasm = services["total_by_sum"].read_bytes()

    def refusal(body):
        response = cluster.retrying("PUT", "/v1/services/numbers", body, headers={"Content-Type": "application/wasm"})
        assert response.status == 400
        return response.json()["detail"]

    assert "the table numbers, which does not exist" in refusal(wasm)
    fill(cluster)
    cluster.deploy("numbers", services["total_by_sum"])
    assert "not a valid WebAssembly module" in refusal(wasm[:-1000] + b"\xff" * 10)
    assert "imports evil_host.output" in refusal(wasm.replace(b"\x09tallyhost\x06output", b"\x09evil_host\x06output"))
    assert cluster.call("numbers/total", {}).ok()["total"] == TOTAL


def test_a_thousand_retries_of_one_key_run_its_functions_once(start_cluster, services):
    cluster = start_cluster(nodes=3, partitions=12)
    fill(cluster)
    cluster.deploy("numbers", services["total_by_sum"])
    cluster.await_healthy()

    def ask(attempt):
        return cluster.call("numbers/total", {}, key="the-one-key", node=1 + attempt % 3)

    with ThreadPoolExecutor(50) as pool:
        responses = list(pool.map(ask, range(1000)))

    assert all(response.ok() == {"by": "sum", "total": TOTAL} for response in responses)
    assert len({response.headers["tallyhost-call-id"] for response in responses}) == 1
    lines = b"".join(cluster.request("GET", "/metrics", node=node).body for node in cluster.ids).splitlines()
    assert sum(float(line.split()[1]) for line in lines if line.startswith(b"tallyhost_shard_invocations_total")) == 12
