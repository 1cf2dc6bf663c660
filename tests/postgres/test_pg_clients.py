"""Real clients, with their defaults."""

import contextlib
import json
import subprocess
import sys
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pandas as pd
import psycopg
import psycopg2
import pytest
import sqlalchemy as sa
from harness import CACHE, PATIENCE_S, Cluster
from pg_shop import COLUMNS, ROWS, create_payments
from servers import POSTGRES

HERE = Path(__file__).parent
TYPED_ROWS = [
    (id_, datetime.fromisoformat(ts), name, amount and Decimal(amount), *rest) for id_, ts, name, amount, *rest in ROWS
]
FILTERED = """select id, ts::date, ts - %s from payments
              where id = any(%s) and amount < %s and merchant <> %s and ts::date = %s and score > %s and ok = %s"""
FILTERS = (datetime(2026, 3, 1, tzinfo=UTC), [1, 2], Decimal("0.5"), "it's \\", date(2026, 3, 1), 0.5, False)
FILTERED_ROWS = [(2, date(2026, 3, 1), timedelta(hours=23.5, seconds=0.25))]


@pytest.fixture(scope="module")
def shop(cluster: Cluster) -> Cluster:
    create_payments(cluster)
    return cluster


def run(cluster: Cluster, *command: object, **environment: str) -> str:
    url = urlsplit(cluster.pg_url())
    environment |= {"PGHOST": str(url.hostname), "PGPORT": str(url.port), "PGDATABASE": url.path[1:]}
    environment |= {"PGUSER": "admin", "PGPASSWORD": cluster.token, "LANG": "C.UTF-8"}
    done = subprocess.run(
        [*map(str, command)], env=environment, capture_output=True, text=True, timeout=3 * PATIENCE_S, check=False
    )
    assert (done.returncode, done.stderr) == (0, ""), done.stdout + done.stderr
    return done.stdout


def psql(cluster: Cluster, command: str) -> list[str]:
    return run(cluster, POSTGRES / "psql", "-XAt", "-c", command).splitlines()


def test_psql(shop: Cluster, tmp_path: Path) -> None:
    assert psql(shop, "select merchant, sum(amount) from payments where ok group by 1") == ["kiosk|10001.50"]
    assert [line.split("|")[:3] for line in psql(shop, r"\dt")] == [["public", "payments", "table"]]
    assert psql(shop, r"\d") == psql(shop, r"\dt")
    assert [line.split("|")[0] for line in psql(shop, r"\l")] == ["tallyhost"]
    assert [line.split("|")[0] for line in psql(shop, r"\dn")] == ["public"]
    described = run(shop, POSTGRES / "psql", "-XA", "-c", r"\d payments")
    assert "ts|timestamp with time zone||not null|\nmerchant|text|||\namount|numeric(12,2)|||\n" in described
    assert "PRIMARY KEY, btree (id)" in described
    psql(shop, rf"\copy (select id, ok from payments where id < 3 order by id) to '{tmp_path}/out.csv' csv header")
    assert (tmp_path / "out.csv").read_text() == "id,ok\n1,t\n2,f\n"


@pytest.mark.parametrize("binary", [False, True])
def test_psycopg(shop: Cluster, binary: bool) -> None:
    with psycopg.connect(shop.pg_url(), user="admin", password=shop.token) as connection:
        cursor = connection.cursor(binary=binary)
        assert cursor.execute("select * from payments order by id").fetchall() == TYPED_ROWS
        assert (cursor.description[3].precision, cursor.description[3].scale) == (12, 2)
        for _ in range(7):  # It prepares a statement that it has run five times.
            assert cursor.execute(FILTERED, FILTERS).fetchall() == FILTERED_ROWS
        with connection.pipeline():
            counts = [connection.execute("select count(*) from payments where id < %s", [n]) for n in range(1, 5)]
        assert [each.fetchone() for each in counts] == [(0,), (1,), (2,), (3,)]
        with connection.cursor("named", binary=binary) as named:
            named.itersize = 4
            assert list(named.execute("select * from payments where id > %s order by id", [0])) == TYPED_ROWS
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction), connection.transaction():
            cursor.execute("update payments set qty = %s", [1])
        with cursor.copy(f"copy (select id, amount from payments order by id) to stdout {'binary' * binary}") as copy:
            copy.set_types(["int8", "numeric"])
            assert list(copy.rows()) == [(row[0], row[3]) for row in TYPED_ROWS]


def test_psycopg2(shop: Cluster) -> None:
    with contextlib.closing(psycopg2.connect(shop.pg_url(), user="admin", password=shop.token)) as connection:
        cursor = connection.cursor()
        cursor.execute(FILTERED, FILTERS)
        assert cursor.fetchall() == FILTERED_ROWS
        with pytest.raises(psycopg2.errors.UndefinedColumn):
            cursor.execute("select nope from payments")
        connection.rollback()
        named = connection.cursor("named")
        named.execute("select * from payments order by id")
        assert named.fetchmany(2) + named.fetchall() == TYPED_ROWS


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
def test_sqlalchemy_with_pandas(shop: Cluster, driver: str) -> None:
    url = sa.make_url(shop.pg_url()).set(drivername=f"postgresql+{driver}", username="admin", password=shop.token)
    engine = sa.create_engine(url, poolclass=sa.NullPool)
    inspector = sa.inspect(engine)
    assert (inspector.get_table_names(), inspector.get_view_names()) == (["payments"], [])
    assert "public" in inspector.get_schema_names()
    assert not inspector.has_table("nothing")
    payments = sa.Table("payments", sa.MetaData(), autoload_with=engine)
    types = ["BIGINT", "TIMESTAMP", "TEXT", "NUMERIC(12, 2)", "INTEGER", "DOUBLE PRECISION", "BOOLEAN"]
    assert [(one.name, str(one.type)) for one in payments.columns] == list(zip(COLUMNS, types, strict=True))
    assert [one.name for one in payments.primary_key] == ["id"]
    total = sa.func.sum(payments.c.amount).label("total")
    chosen = payments.c.merchant.in_(["kiosk", "bakery"]) & (payments.c.ts >= FILTERS[0])
    top = sa.select(payments.c.merchant, total).where(chosen).group_by(payments.c.merchant).order_by(total.desc())
    assert pd.read_sql(top.limit(5), engine).to_numpy().tolist() == [["kiosk", 10001.5], ["bakery", -7.05]]
    assert sorted(pd.read_sql_table("payments", engine)["id"]) == [row[0] for row in ROWS]


def test_asyncpg(shop: Cluster) -> None:
    printed = run(shop, "/usr/bin/python3", HERE / "asyncpg_client.py", shop.pg_url()).splitlines()
    by_column = ["id 1 3", "qty 2", "amount 1 2", "score 1", "merchant 1 3", "ts 1", "ts::date 1 2"]
    assert printed == [*by_column, "[1, 2]", "08:00:00"]
    # Its later releases ask this first.
    assert psql(shop, "select current_setting('jit') as cur, set_config('jit', 'off', false) as new") == ["off|off"]


def test_jdbc(shop: Cluster) -> None:
    java = ["/usr/bin/java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Duser.timezone=Europe/Paris"]
    printed = run(
        shop, *java, "-cp", "/usr/share/java/postgresql.jar", HERE / "Jdbc.java", f"jdbc:{shop.pg_url()}", shop.token
    )
    row = "2 2026-03-01T23:30:00.250Z bakery -7.05 -2 1.0E15 false"
    assert dict(line.split(": ") for line in printed.splitlines()) == {
        "product": "PostgreSQL 15",
        "catalogs": "tallyhost",
        "schemas": "information_schema, pg_catalog, public",
        "tables": "payments TABLE",
        "columns": "id int8 NO, ts timestamptz NO, merchant text YES, "
        "amount numeric YES, qty int4 YES, score float8 YES, ok bool YES",
        "digits": "12 2",
        "keys": "id 1",
        "foreign keys": "",
        "indexes": "id",
        "types": "true",
        "keywords": "true",
        "prepared": f"[0 {row}, 1 {row}]",
        "described": "timestamptz numeric 12 2",
        "fetched": "1 2026-03-01, 2 2026-03-02, 3 2026-07-02",  # The days of the JVM's zone.
        "write": "25006",
        "valid": "true public",
    }


def test_node_postgres(shop: Cluster) -> None:
    node = Path(sys.executable).with_name("node")
    printed = run(shop, node, HERE / "node_postgres.js", NODE_PATH=str(CACHE / "npm" / "node_modules"))
    row: dict[str, Any] = {"id": "2", "ts": "2026-03-01T23:30:00.250Z", "merchant": "bakery", "amount": "-7.05"}
    assert json.loads(printed) == {
        "named": [[row | {"qty": -2, "score": 1e15, "ok": False}]] * 3,
        "refused": "25006",
        "several": [[{"count": "6"}], [{"span": {"hours": 15, "minutes": 30, "milliseconds": 250}}]],
    }
