"""A dear call, a large answer or a rebuilding node costs only itself. bench/neighbours has the same against a clock."""

import shutil
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import ROOT, eventually, tallyhost

MIB = 1 << 20
ROWS = 100
PATIENT = {"Tallyhost-Deadline-Ms": "60000"}
PLACES = ["handler", "partition", "reducer"]


@pytest.fixture(scope="module")
def wasm(tmp_path_factory):
    folder = tmp_path_factory.mktemp("neighbour")
    shutil.copy(ROOT / "tests/services/neighbour.cc", folder)
    tallyhost("build", folder, "--output", folder / "service.wasm")
    return folder / "service.wasm"


@pytest.fixture
def start(start_cluster, wasm):
    def started(**options):
        cluster = start_cluster(**options)
        columns = [{"name": "value", "type": "int64"}]
        cluster.create_table("numbers", {"columns": columns, "partition_by": "value", "primary_key": ["value"]})
        cluster.insert("numbers", ({"value": value} for value in range(ROWS)))
        cluster.deploy("neighbour", wasm)
        return cluster

    return started


def run(cluster, body, **options):
    return cluster.call("neighbour/run", body, headers=PATIENT, **options)


def once(cluster, body):
    return cluster.request("POST", "/services/neighbour/run", body, headers=PATIENT)


def long_answer(size, seed):
    numbers = [seed := (seed * 6364136223846793005 + 1442695040888963407) % (1 << 64) for _ in range(size // 8 + 1)]
    return struct.pack(f"<{len(numbers)}Q", *numbers)[:size]


@pytest.mark.parametrize("tls", [False, True])
def test_n1_a_large_answer_needs_no_large_message_and_outlives_any_node(start, tls):
    cluster = start(limits={"message_bytes": "6MiB", "body_bytes": "4MiB"}, **({"tls": "true"} if tls else {}))
    calls = {}
    for seed, size in enumerate([MIB, MIB + 1, 2 * MIB, 30 * MIB]):
        body = {"answer_bytes": size, "seed": seed}
        response = run(cluster, body, key=str(seed))
        assert response.status == 200
        calls[seed] = body, response.headers["tallyhost-call-id"], long_answer(size, seed)
        assert response.body == calls[seed][2]
    for node in cluster.ids:
        cluster.kill(node)
        for seed, (body, call, answer) in calls.items():
            again = run(cluster, body, key=str(seed))
            assert (again.headers["tallyhost-call-id"], again.body == answer) == (call, True)
            assert cluster.retrying("GET", f"/v1/calls/{call}").body == answer
        cluster.wipe(node)
        cluster.start(node)
        cluster.await_healthy()


def test_n3_guests_together_stay_within_the_memory(start):
    cluster = start(nodes=1, replicas=1, cores=8, memory_mib=512)
    hungry = [{"where": where, "hold_mib": 240} for where in PLACES * 3]
    with ThreadPoolExecutor(len(hungry)) as pool:
        answers = [pool.submit(once, cluster, body) for body in hungry]
        while not all(answer.done() for answer in answers):
            assert once(cluster, {}).ok() == {"rows": ROWS}
    for response in (answer.result() for answer in answers):
        assert response.status == 200 or (response.status, response.json()["reason"]) == (503, "no_memory")
    for where in PLACES:
        assert once(cluster, {"where": where, "hold_mib": 240}).ok() == {"rows": ROWS}
    assert cluster.metric("memory_refusals_total", 1) > 0
    assert cluster.peak_mib(1) <= 512


def test_n3_a_function_that_can_never_fit_is_told_so(start):
    cluster = start(nodes=1, replicas=1, memory_mib=256)
    for where in PLACES:
        problem = once(cluster, {"where": where, "hold_mib": 240}).json()
        assert (problem["code"], problem["reason"]) == ("budget", "memory")
        assert "a node with 256 MiB" in problem["detail"]


@pytest.mark.parametrize("where", PLACES)
def test_n4_cheap_calls_pass_the_loops_of_their_own_route(start, where):
    """The loops take the whole hour that they are allowed, so a call that waits for one never ends."""
    hour = {"default_budget.cpu_ms": 3_600_000, "budget_ceiling.cpu_ms": 3_600_000}
    cluster = start(nodes=1, replicas=1, limits=hour)
    loop = {"where": where, "loop": True}
    with (
        cluster.queued(1, "POST", "/services/neighbour/run", loop, PATIENT),
        cluster.queued(1, "POST", "/services/neighbour/run", loop, PATIENT),
        cluster.queued(1, "POST", "/services/neighbour/run", loop, PATIENT),
    ):
        eventually(lambda: cluster.metric("coordinator_running_calls", 1) == 3)
        for _ in range(200):
            assert once(cluster, {}).ok() == {"rows": ROWS}
        assert cluster.metric("coordinator_running_calls", 1) == 3
    cluster.kill(1)


def test_n5_a_node_on_an_empty_disk_leads_nothing_until_it_is_ready(start):
    cluster = start(limits={"snapshot_bytes_per_second": "4MiB", "steady_after": "200ms", "log_keep_bytes": "4MiB"})
    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(lambda seed: run(cluster, {"answer_bytes": 200_000, "seed": seed}).body, range(200)))
    cluster.stop(3)
    cluster.wipe(3)
    cluster.start(3)
    copying = []

    def rebuilt():
        leads = cluster.metric("hand_overs_total", 3) + cluster.metric("elections_total", 3)
        ready = cluster.request("GET", "/readyz", node=3).status == 200
        assert ready or leads == 0
        copying.append(len({file.parent for file in cluster.data_dir(1).glob("groups/*/*.results")}))
        return ready

    eventually(rebuilt, "the node to be ready")
    assert cluster.metric("snapshots_installed_total", 3) >= 12
    assert max(copying) <= 3
    eventually(lambda: cluster.metric("leaderships", 3) > 0, "it to lead again")
    eventually(lambda: not list(cluster.dir.glob("node-*/**/*.results")), "the copies to go")
