"""Valid writes that the partitions which hold their rows could take."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor


def schema(**columns):
    listed = [{"name": name, "type": kind} for name, kind in {"key": "int64", "n": "int64", **columns}.items()]
    return {"columns": listed, "partition_by": "key", "primary_key": ["key", "n"]}


def test_a_write_whose_keys_partition_is_down_stores_nothing_and_may_be_repeated(start_cluster):
    def home(key):
        return replicas[cluster.retrying("GET", f"/v1/tables/t/rows?key={key}").ok()["partition"]]

    cluster = start_cluster(nodes=5, partitions=10)
    cluster.create_table("t", schema())
    status = cluster.await_healthy()
    replicas = [set(partition["replicas"]) for partition in status["partitions"]]
    pairs = (set(pair) for pair in itertools.combinations(cluster.ids, 2))
    pair = next(
        two for two in pairs if not two <= set(status["catalog"]["replicas"]) and any(map(two.issubset, replicas))
    )
    key = next(key for key in range(50) if not pair <= home(key))
    cluster.kill(*pair)
    cluster.insert("t", [{"key": key, "n": -1}])

    def write(n):
        headers = {"Tallyhost-Deadline-Ms": "3000", "Idempotency-Key": f"write-{n}"}
        return cluster.request("POST", "/v1/tables/t/rows", [{"key": key, "n": n}], headers=headers)

    def stored():
        return {row["n"] for row in cluster.retrying("GET", f"/v1/tables/t/rows?key={key}").ok()["rows"]}

    with ThreadPoolExecutor(40) as pool:
        answers = dict(enumerate(pool.map(write, range(40))))
    refused = {n for n, answer in answers.items() if answer.retryable}
    assert 0 < len(refused) < 40
    assert stored() == {-1, *answers} - refused
    for node in pair:
        cluster.start(node)
    cluster.await_healthy()
    assert all(write(n).ok() == {"inserted": 1, "duplicates": 0} for n in answers)
    assert stored() == {-1, *answers}


def test_a_small_update_ends_with_a_row_cache_smaller_than_a_blocks_texts(start_cluster):
    def post(body, query="", deadline_ms=30000):
        headers = {"Content-Type": "text/csv", "Tallyhost-Deadline-Ms": str(deadline_ms)}
        return cluster.request("POST", f"/v1/tables/t/rows{query}", body, headers=headers)

    cluster = start_cluster(nodes=1, partitions=1, limits={"row_cache_bytes": "16MiB"})
    cluster.create_table("t", schema(state="int64", payer="string", note="string"))
    noise, rows = random.Random(1), 600_000
    for first in range(0, rows, 50_000):
        texts = ((n, noise.randbytes(50).hex(), noise.randbytes(50).hex()) for n in range(first, first + 50_000))
        post("key,n,state,payer,note\n" + "".join(f"{n % 997},{n},0,{a},{b}\n" for n, a, b in texts)).ok()
    cluster.retrying("POST", "/v1/tables/t/purge").ok()  # It saves the rows in blocks.
    changes = "".join(f"{n % 997},{n},1\n" for n in range(0, rows, 100))
    answer = post("key,n,state\n" + changes, "?on_conflict=update", deadline_ms=10000)
    cluster.kill(1)
    assert answer.ok()["updated"] == rows // 100
