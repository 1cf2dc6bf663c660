"""The example services on five nodes and 1,200 partitions, against DuckDB, with seeded random rows and arguments."""

import csv
import json
import math
import random
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal
from urllib.parse import quote, urlencode

import duckdb
import pytest
from conftest import clusters_in
from harness import BUILD, ROOT

pytestmark = pytest.mark.serial

START = datetime(2026, 3, 1, tzinfo=UTC)
SPAN_S = 3 * 86400
KINDS = ["purchase", "refund", "transfer", "withdrawal", "chargeback"]
COUNTRIES = ["GB", "FR", "DE", "US", "Côte d'Ivoire"]
SQL_TYPES = {"int32": "INT", "int64": "BIGINT", "float64": "DOUBLE", "bool": "BOOL", "string": "TEXT"}


class Twin:
    """The same tables in a cluster and in DuckDB."""

    def __init__(self, cluster, folder):
        self.cluster = cluster
        self.folder = folder
        self.db = duckdb.connect(config={"threads": 2})

    def load(self, service, table, rows):
        schema = json.loads((ROOT / "examples" / service / "tables" / f"{table}.json").read_text())
        path = self.folder / f"{table}.csv"
        with path.open("w", newline="") as file:
            csv.writer(file).writerows([[column["name"] for column in schema["columns"]], *rows])
        self.cluster.create_table(table, schema)
        self.cluster.cli("load", table, path)
        types = {column["name"]: SQL_TYPES.get(column["type"], column["type"]) for column in schema["columns"]}
        self.db.execute(f"CREATE TABLE {table} AS FROM read_csv(?, header = true, columns = {types})", [str(path)])

    def deploy(self, service):
        self.cluster.deploy(service, BUILD / "services" / f"{service}.wasm")

    def post(self, route, body):
        response = self.cluster.call(route, body)
        response.ok()
        return json.loads(response.body, parse_float=Decimal)

    def get(self, route):
        return self.cluster.retrying("GET", f"/services/{route}", headers={"Tallyhost-Deadline-Ms": "10000"})

    def sql(self, query, *parameters):
        cursor = self.db.execute(query, parameters)
        names = [column[0] for column in cursor.description]
        return [dict(zip(names, row, strict=True)) for row in cursor.fetchall()]


@pytest.fixture(scope="module")
def twin(tmp_path_factory):
    folder = tmp_path_factory.mktemp("examples")
    with clusters_in(folder) as start:
        yield Twin(start(nodes=5, partitions=1200, cores=2), folder)


def moment(rng):
    """Often a whole minute, so that rows fall exactly on the edges of ranges and windows."""
    micros = rng.randrange(SPAN_S * 10**6)
    return START + timedelta(microseconds=micros - micros % rng.choice([1, 60 * 10**6]))


def stamp(time):
    return time.replace(tzinfo=None).isoformat() + "Z"


def skewed(rng, values):
    return values[int(len(values) ** rng.random()) - 1]


def random_period(rng):
    """A request's from and to, in any offset, and the same as SQL."""
    start, end = sorted([moment(rng), moment(rng)])
    zone = timezone(timedelta(minutes=rng.choice([0, 330, -480])))
    body = {"from": start.astimezone(zone).isoformat(), "to": stamp(end)}
    return body, f"ts >= '{stamp(start)}' AND ts < '{stamp(end)}'"


# ---- risk


@pytest.fixture(scope="module")
def accounts(twin):
    rng = random.Random(1)
    ids = [rng.getrandbits(64) - 2**63 for _ in range(20_000)]
    merchants = rng.sample(range(60_000), 60_000)

    def amount():
        size = rng.choice([100, 100, int(rng.lognormvariate(8, 1.5))]) if rng.random() < 0.9998 else 2**63 - 1
        return -size if rng.random() < 0.3 else size

    def row(number):
        account, merchant = skewed(rng, ids), skewed(rng, merchants)
        kind, country = skewed(rng, [*KINDS, ""]), rng.choice(COUNTRIES)
        return number, account, stamp(moment(rng)), merchant, amount(), kind, country, rng.randrange(1000)

    twin.load("risk", "activity", [row(number) for number in range(300_000)])
    twin.deploy("risk")
    return ids


def random_selections(seed, accounts, count=40):
    rng = random.Random(seed)
    for _ in range(count):
        body, where = random_period(rng)
        if rng.random() < 0.5:
            body["accounts"] = [skewed(rng, accounts) for _ in range(rng.choice([0, 1, 50, 9999]))]
            body["accounts"] += [7] if body["accounts"] else []
            where += f" AND account_id IN (SELECT unnest({body['accounts']}::BIGINT[]))"
        if rng.random() < 0.3:
            body["min_amount"] = rng.choice([-100, 0, 100, 101, 20_000, 2**63 - 1])
            where += f" AND amount >= {body['min_amount']}"
        if rng.random() < 0.3:
            body["min_risk"] = rng.choice([-(2**40), 500, 999, 2**40])
            where += f" AND risk_score >= {body['min_risk']}"
        if rng.random() < 0.3:
            body["country"] = rng.choice([*COUNTRIES, "gb"])
            where += f" AND country = $${body['country']}$$"
        yield rng, body, f"FROM activity WHERE {where}"


def test_risk_summary(twin, accounts):
    for _, body, rows in random_selections(2, accounts):
        totals = "count(*) AS count, coalesce(sum(amount), 0) AS sum"
        [expected] = twin.sql(f"SELECT {totals}, min(amount) AS min, max(amount) AS max {rows}")
        by_kind = {row.pop("kind"): row for row in twin.sql(f"SELECT kind, {totals} {rows} GROUP BY kind")}
        assert twin.post("risk/summary", body) == {**expected, "by_kind": by_kind}, rows[:300]


@pytest.mark.parametrize(("route", "key"), [("top-accounts", "account_id"), ("top-merchants", "merchant_id")])
def test_risk_rankings(twin, accounts, route, key):
    for rng, body, rows in random_selections(3, accounts):
        k = rng.choice([1, 20, 1000])
        expected = twin.sql(f"SELECT {key}, sum(amount) AS sum {rows} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {k}")
        assert twin.post(f"risk/{route}", {**body, "k": k}) == {"top": expected}, rows[:300]


def test_risk_declared_rankings(twin: Twin, accounts: list[int]) -> None:
    for rng, body, rows in random_selections(8, accounts, 12):
        k, least = rng.choice([1, 20, 1000]), rng.choice([0, 3, 100])
        counts = "count(*) AS count, count(*) FILTER (kind = 'chargeback') AS chargebacks"
        for route, more, measures, order in [
            ("bottom-merchants", {}, "sum(amount) AS sum", "ORDER BY 2"),
            ("widest-merchants", {}, "count(DISTINCT account_id) AS accounts", "ORDER BY 2 DESC"),
            (
                "chargeback-rates",
                {"min_count": least},
                counts,
                f"HAVING count >= {least} ORDER BY chargebacks / count DESC",
            ),
        ]:
            expected = twin.sql(f"SELECT merchant_id, {measures} {rows} GROUP BY 1 {order}, 1 LIMIT {k}")
            assert twin.post(f"risk/{route}", {**body, **more, "k": k}) == {"top": expected}, rows[:300]
        place = "row_number() OVER (PARTITION BY country ORDER BY sum DESC, merchant_id)"
        by_country: dict[str, list[object]] = {}
        ranked = f"{rows} GROUP BY 1, 2 QUALIFY {place} <= {k} ORDER BY 3 DESC, 2"
        for row in twin.sql(f"SELECT country, merchant_id, sum(amount) AS sum {ranked}"):
            by_country.setdefault(row.pop("country"), []).append(row)
        assert twin.post("risk/top-merchants-by-country", {**body, "k": k}) == by_country, rows[:300]


def test_risk_movers(twin: Twin, accounts: list[int]) -> None:
    for rng, body, rows in random_selections(9, accounts, 12):
        k, start = rng.choice([1, 20, 1000]), datetime.fromisoformat(body["from"]).astimezone(UTC)
        both = rows.replace(stamp(start), stamp(start - (datetime.fromisoformat(body["to"]) - start)), 1)
        change = f"sum(if(ts >= '{stamp(start)}', amount, -amount)) AS change"
        expected = twin.sql(f"SELECT merchant_id, {change} {both} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {k}")
        assert twin.post("risk/movers", {**body, "k": k}) == {"top": expected}, rows[:300]


def test_risk_of_one_merchant(twin: Twin, accounts: list[int]) -> None:
    [busiest] = twin.sql("SELECT merchant_id AS merchant FROM activity GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 1")
    for _, body, rows in random_selections(7, accounts, 5):
        [expected] = twin.sql(f"SELECT count(*) AS count {rows} AND merchant_id = {busiest['merchant']}")
        assert twin.post("risk/summary", {**body, **busiest})["count"] == expected["count"]


def test_risk_velocity(twin, accounts):
    for rng, body, rows in random_selections(4, accounts):
        k, window_s = rng.choice([1, 20, 1000]), rng.choice([1, 60, 3600, 10**9])
        frame = f"ORDER BY epoch_us(ts) RANGE BETWEEN CURRENT ROW AND {window_s * 10**6 - 1} FOLLOWING"
        windows = f"SELECT account_id, count(*) OVER (PARTITION BY account_id {frame}) AS n {rows}"
        expected = twin.sql(
            f"SELECT account_id, max(n) AS peak FROM ({windows}) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {k}"
        )
        assert twin.post("risk/velocity", {**body, "k": k, "window_s": window_s}) == {"top": expected}, rows[:300]


@pytest.mark.parametrize(
    ("day", "merchant", "refund_percent"),
    [
        pytest.param(1, "floor(pow(1e6, hash(i, 1) / pow(2, 64)))", 40, id="zipf"),
        pytest.param(2, "hash(i, 1) % 1000000", 40, id="flat"),
        pytest.param(3, "hash(i, 1) % 1000000", 100, id="only_a_shuffle_can_rank_refunds"),
    ],
)
def test_risk_ranks_a_million_merchants(twin, accounts, day, merchant, refund_percent):
    period = {"from": f"2027-01-0{day}T00:00:00Z", "to": f"2027-01-0{day}T00:00:01Z"}
    twin.db.execute(f"""CREATE OR REPLACE TABLE many AS SELECT
        {day}0000000 + i AS txn_id, hash(i, 0) % 100000 AS account_id, '{period["from"]}' AS ts,
        ({merchant})::BIGINT AS merchant_id,
        (1 + hash(i, 2) % 10000)::BIGINT * if(hash(i, 3) % 100 < {refund_percent}, -1, 1) AS amount,
        'purchase' AS kind, 'GB' AS country, 0 AS risk_score FROM range(1500000) AS numbers(i)""")
    twin.db.execute(f"COPY many TO '{twin.folder / 'many.csv'}'")
    twin.cluster.cli("load", "activity", twin.folder / "many.csv")
    ranking = twin.sql("SELECT merchant_id, sum(amount) AS sum FROM many GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1000")
    for k in (20, 1000):
        assert twin.post("risk/top-merchants", {**period, "k": k}) == {"top": ranking[:k]}


@pytest.mark.parametrize(
    ("route", "change", "detail"),
    [
        ("summary", {"k": 5}, "k is not a known field"),
        ("summary", {"from": "2026-03-01"}, "from must be an RFC 3339 time"),
        ("summary", {"from": "2027-01-01T00:00:00Z"}, "from must not be after to"),
        ("summary", {"accounts": list(range(10_001))}, "accounts must have at most 10000 elements"),
        ("top-accounts", {"k": 0}, "k must be an integer from 1 to 1000"),
        ("top-merchants", {"k": 1001}, "k must be an integer from 1 to 1000"),
        ("velocity", {}, "window_s is required"),
    ],
)
def test_risk_names_a_bad_argument(twin, accounts, route, change, detail):
    response = twin.cluster.call(f"risk/{route}", {"from": stamp(START), "to": "2026-04-01T00:00:00Z", **change})
    assert (response.status, response.headers["content-type"]) == (400, "application/problem+json")
    assert response.json()["detail"].startswith(detail)


# ---- payments


@pytest.fixture(scope="module")
def periods(twin):
    rng = random.Random(5)
    ids = rng.sample(range(10**9), 5000)
    merchants = [f'Shop "{number}", Köln' for number in range(20_000)]

    def row(number):
        amount = Decimal(int(rng.lognormvariate(8, 1.5)) * rng.choice([1, 1, 1, -1])).scaleb(-2)
        currency, country = rng.choice(["EUR", "GBP", "USD"]), rng.choice([*COUNTRIES, None])
        return number, skewed(rng, ids), stamp(moment(rng)), skewed(rng, merchants), amount, currency, country

    twin.load("payments", "payments", [row(number) for number in range(100_000)])
    twin.load("payments", "accounts", [(each, rng.choice(["retail", "business"])) for each in ids if each % 10])
    twin.deploy("payments")
    return [({}, "true"), ({"to": stamp(START)}, "false"), *(random_period(rng) for _ in range(6))]


def test_spend_by_currency_and_country(twin, periods):
    for body, where in periods:
        measures = "count(*) AS count, sum(amount) AS sum"
        query = (
            f"SELECT currency, country, {measures} FROM payments WHERE {where} GROUP BY 1, 2 ORDER BY 1, 2 NULLS FIRST"
        )
        assert twin.post("payments/spend", body) == twin.sql(query)


@pytest.mark.parametrize("p", [0, 10, 50, 99, 100])
def test_percentile_of_amounts(twin, periods, p):
    for body, where in periods:
        ranks = "row_number() OVER (ORDER BY amount) AS i, count(*) OVER () AS n"
        ranked = f"SELECT amount, {ranks} FROM payments WHERE {where}"
        [row] = twin.sql(f"SELECT min(amount) AS amount FROM ({ranked}) WHERE i * 100 >= n * {p}")
        assert twin.post("payments/percentile", {**body, "p": p, "exact": True})["amount"] == row["amount"]
        near = twin.post("payments/percentile", {**body, "p": p})
        assert near == {"amount": pytest.approx(row["amount"], rel=Decimal("0.008")), "approximate": True}


def test_exposure_by_segment(twin, periods):
    for body, where in periods:
        joined = f"FROM payments LEFT JOIN accounts USING (account_id) WHERE {where}"
        rows = twin.sql(f"SELECT segment, sum(amount) AS sum {joined} AND segment NOTNULL GROUP BY 1")
        [orphans] = twin.sql(f"SELECT count(*) AS orphans {joined} AND segment ISNULL")
        assert twin.post("payments/exposure", body) == {
            "by_segment": {row["segment"]: row["sum"] for row in rows},
            **orphans,
        }
    assert any("payments have no account" in twin.cluster.log(node) for node in twin.cluster.ids)


def test_overview_reads_two_tables(twin: Twin, periods: list[tuple[dict[str, str], str]]) -> None:
    accounts = {row["segment"]: row["n"] for row in twin.sql("SELECT segment, count(*) AS n FROM accounts GROUP BY 1")}
    for body, where in periods:
        [large] = twin.sql(f"SELECT count(*) AS large_payments FROM payments WHERE {where} AND amount >= 25")
        assert twin.post("payments/overview", {**body, "large": 25}) == {**large, "accounts": accounts}


def test_top_merchants_of_the_top_accounts(twin, periods):
    for body, where in periods:
        rows = f"FROM payments WHERE {where}"
        leaders = f"SELECT account_id {rows} GROUP BY 1 ORDER BY sum(amount) DESC, 1 LIMIT 100"
        query = (
            f"SELECT merchant, sum(amount) AS sum {rows} AND account_id IN ({leaders}) GROUP BY 1 ORDER BY 2 DESC, 1"
        )
        assert twin.post("payments/favourite-merchants", body) == twin.sql(query + " LIMIT 20")


# ---- sensors


@pytest.fixture(scope="module")
def devices(twin):
    rng = random.Random(6)
    names = [f"probe-{number}" if number < 12 else f"probe {number}/é" for number in range(8000)]
    keys = sorted({(skewed(rng, names), moment(rng)) for _ in range(100_000)})
    rng.shuffle(keys)

    def celsius():
        return rng.choice([None, 10.0, 1e16, -1e16]) if rng.random() < 0.1 else rng.gauss(15, 12)

    sites = ["cellar", "roof", "yard"]
    rows = [(name, stamp(time), rng.choice(sites), celsius(), rng.choice(["true", "false"])) for name, time in keys]
    twin.load("sensors", "readings", rows)
    twin.deploy("sensors")
    return names


def test_days_of_a_device_have_exact_float_sums(twin, devices):
    for device in devices[:12]:
        values = "coalesce(list(celsius) FILTER (celsius NOTNULL), []) AS values"
        rows = "FROM readings WHERE device = ? GROUP BY 1 ORDER BY 1"
        days = twin.sql(f"SELECT date_trunc('day', ts)::TIMESTAMP AS day, {values} {rows}", device)
        answer = json.loads(twin.get(f"sensors/devices/{quote(device, safe='')}/days").body, parse_int=float)
        assert answer == [
            {"day": stamp(day), "count": len(values), "sum": math.fsum(values), "min": min(values), "max": max(values)}
            for day, values in (row.values() for row in days)
        ]
    assert twin.get("sensors/devices/none/days").status == 404


def test_sites_have_histograms_and_close_distinct_counts(twin, devices):
    answer = twin.get("sensors/sites?" + urlencode({"sites": "roof,yard", "on_battery": "true"}, safe=",")).ok()
    assert list(answer) == ["roof", "yard"]
    for site, measures in answer.items():
        rows = f"FROM readings WHERE site = '{site}' AND on_battery"
        [exact] = twin.sql(f"SELECT count(DISTINCT device) AS n {rows}")
        assert measures["approx_devices"] == pytest.approx(exact["n"], rel=0.05)
        bucket = "greatest(0, least(4, floor(celsius / 10) + 1))"
        counts = twin.sql(f"SELECT count(*) AS n {rows} AND celsius NOTNULL GROUP BY {bucket} ORDER BY {bucket}")
        assert [each["count"] for each in measures["celsius"]] == [row["n"] for row in counts]


def test_balance_sees_each_partition_alone(twin: Twin, devices: list[str]) -> None:
    counts = [row["n"] for row in twin.sql("SELECT count(celsius) AS n FROM readings GROUP BY device")]
    answer = twin.get("sensors/balance").ok()
    assert answer["all"] == sum(counts)
    assert answer["fewest"] <= sum(counts) / 1200 < max(counts) <= answer["most"]


def test_outages_come_from_ordered_rows(twin, devices):
    gaps = (
        "SELECT lag(ts) OVER (PARTITION BY device ORDER BY ts) AS last, ts, device FROM readings WHERE celsius NOTNULL"
    )
    rows = twin.sql(f"FROM ({gaps}) WHERE ts - last > INTERVAL 36 HOURS ORDER BY 1, 2, 3")
    assert len(rows) > 100
    expected = [{"from": stamp(row["last"]), "to": stamp(row["ts"]), "device": row["device"]} for row in rows]
    assert twin.get("sensors/outages?longer_than_s=129600").ok() == expected
