"""Sends the same bytes to a node and to PostgreSQL, which must answer with the same messages."""

import contextlib
import struct
from collections.abc import Iterator

import pytest
from harness import Cluster
from pg_shop import create_payments, payments_as_sql, session
from pg_wire import SYNC, Wire, bind, close, describe, execute, extended, message, parse, query
from servers import Postgres

INT2, INT4, INT8, FLOAT4, FLOAT8, NUMERIC, BOOL, TEXT = 21, 23, 20, 700, 701, 1700, 16, 25
DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL, INT8_ARRAY, TEXT_ARRAY = 1082, 1114, 1184, 1186, 1016, 1009
ALL = "select * from payments order by id"
IDS = "select id from payments order by id"
COMPUTED = """select ts::date as day, ts at time zone 'Asia/Kolkata' as local,
                     ts - timestamptz '2026-03-02 09:00Z' as gap,
                     amount * amount * 0.001 as wide, id * 1000.5 as huge from payments order by id"""
OF_2026_US = 26 * 365 * 86_400_000_000 + 7 * 86_400_000_000


def queries(*statements: str) -> bytes:
    return b"".join(map(query, statements))


def where(condition: str, value: str | bytes | None, kind: int = 0) -> bytes:
    return extended(f"select id from payments where {condition} order by id", value, types=[kind])


def binary_array(kind: int, *items: bytes) -> bytes:
    return struct.pack("!5i", 1, 0, kind, len(items), 1) + b"".join(struct.pack("!i", len(one)) + one for one in items)


SCRIPTS = {
    "every type as text": queries(ALL, COMPUTED),
    "every type in binary": extended(ALL, formats=[1]) + extended(COMPUTED, formats=[1]),
    "a format for each column": extended(ALL, formats=[0, 1, 0, 1, 0, 1, 0]) + extended(ALL, formats=[0, 1]),
    "no rows": queries("select id from payments where qty = 77"),
    "zones": queries(
        *(
            f"set time zone '{zone}'; select ts from payments order by id"
            for zone in ("America/New_York", "Asia/Kathmandu")
        ),
        "reset timezone; show time zone",
        "set timezone = 'Mars/Olympus'",
    ),
    "empty statements": queries("", " ; ;", "-- nothing", "/* a /* b */ ; */") + extended("") + extended(";"),
    "several statements": queries(
        f"{IDS}; select ';' as a, 'it''s;' as \"b;\", $x$;$x$ as c, E'\\';' as d; show datestyle;"
    ),
    "an error ends a script": queries(
        f"set application_name = 'a'; {IDS}; select nope from payments; {IDS}", "show application_name"
    ),
    "errors": queries(
        "selec 1",
        "select 1 +",
        "select 'open",
        "select * from nothing",
        "select id, count(*) from payments",
        "select nope(1)",
        "select id from payments a, payments b",
        "select (select id from payments)",
        "select $1",
        "show nope",
        "set nope = 1",
        "set server_version = 1",
        "set statement_timeout = 'soon'",
        "begin read twice",
    ),
    "writes": queries(
        "insert into payments (id) values (9)",
        "update payments set qty = 1",
        "create table other (a int)",
        "begin",
        "delete from payments",
        IDS,
        "commit",
        IDS,
    ),
    "transactions": queries(
        "commit", "begin", "begin", "commit and chain", "rollback", "start transaction read only", "end", "abort"
    ),
    "settings in transactions": queries(
        "begin; set application_name = 'a'; set local statement_timeout = 90000; show statement_timeout",
        "commit; show statement_timeout; show application_name",
        "begin; set application_name = 'b'",
        "rollback; show application_name",
        "select set_config('my.name', 'x', false); show my.name",
        "reset all; show application_name",
    ),
    "savepoints": queries(
        "savepoint a",
        "begin; savepoint a; set application_name = 'a'; savepoint b; set application_name = 'b'",
        "selec",
        "release a",
        "rollback to b; show application_name",
        "release savepoint a; rollback to a",
        "rollback",
    ),
    "cursors": queries(
        f"declare c cursor for {IDS}",
        f"begin; declare c no scroll cursor for {IDS}; fetch c; move 1 in c; fetch forward 2 from c",
        "fetch all c; fetch c; close c; fetch c",
        f"rollback; declare h binary cursor with hold for {ALL}",
        "fetch absolute 2 h; fetch relative 2 h; begin; rollback; move all h; close all",
        f"begin; declare c no scroll cursor for {IDS}; fetch 2 c; fetch prior c",
        f"rollback; begin; declare h cursor with hold for {IDS}; rollback; fetch h",
    ),
    "a cursor with parameters": query("begin")
    + extended("declare c cursor for select id from payments where id > $1 order by 1", "2")
    + describe("P", "c")
    + SYNC
    + extended("fetch 2 from c", formats=[1])
    + extended("fetch 9 from c", formats=[1]),
    "copies": queries(
        f"copy ({ALL}) to stdout",
        f"copy ({ALL}) to stdout with csv header",
        f"copy ({ALL}) to stdout (format csv, delimiter ';', null 'none', quote '''')",
        f"copy ({ALL}) to stdout (format binary)",
        "copy (select id from payments where qty = 77) to stdout binary",
        "copy payments from stdin",
    ),
    "row limits": parse(IDS) + bind() + execute(limit=4) + execute(limit=2) + execute(limit=2) + execute() + SYNC,
    "portals end with their transaction": parse(IDS, name="s")
    + (bind(statement="s", portal="p") + execute("p", 1) + SYNC + execute("p") + SYNC)
    + (query("begin") + bind(statement="s", portal="p") + execute("p", 1) + SYNC + execute("p", 1) + SYNC)
    + (query("fetch 1 p") + bind(statement="s", portal="p") + SYNC + query("commit") + execute("p") + SYNC),
    "named statements": (parse(IDS, name="s") + SYNC + parse(IDS, name="s") + SYNC)
    + (close("S", "s") + close("S", "s") + close("P", "p") + bind(statement="s") + SYNC)
    + (parse(IDS, name="s") + SYNC + queries("deallocate s", "deallocate s", "deallocate all"))
    + (parse(IDS, name="s") + SYNC + query("discard all") + describe("S", "s") + SYNC),
    "descriptions": b"".join(
        parse(sql) + describe("S") + SYNC
        for sql in (
            "select * from payments where id = $1 and ts < $2 and merchant = $3 and amount > $4",
            "select merchant from payments where score < $1 and ok = $2 and id = any($3) limit $4",
            "show timezone",
            "begin",
            "",
        )
    ),
    "a described statement keeps its types": parse("select qty + $1 as sum from payments where id = 1", name="s")
    + parse("select count(*) as n, min(ts) as first from payments where id < $1", name="t")
    + describe("S", "t")
    + b"".join(bind(struct.pack("!q", below), statement="t", formats=[1]) + execute() for below in (0, 3))
    + SYNC,
    "an error skips to Sync": parse("select nope from payments") + bind() + execute() + extended(IDS) + extended(IDS),
    "a pipeline": (parse(IDS) + bind() + execute(limit=1)) * 50 + SYNC,
    "bad messages": (parse(f"{IDS}; {IDS}") + SYNC)
    + (parse(IDS) + bind("1") + SYNC)
    + (message("P", b"no end") + SYNC)
    + (message("D", b"X\0") + SYNC)
    + (message("d", b"stray") + message("H") + query(IDS)),
    "untyped parameters": where("id = $1", "3")
    + where("ts < $1", "2026-03-01 09:00:00+00")
    + where("amount = $1", "-7.050")
    + where("ok = $1", "f")
    + where("merchant = $1", None)
    + where("id = any($1)", "{1,3}")
    + where("merchant = any($1)", '{kiosk,""}')
    + where("id = $1", struct.pack("!q", 2))
    + extended(f"{IDS} limit $1", "2"),
    "typed parameters as text": where("id = $1", " +3", INT4)
    + where("score = $1", "0.0001", FLOAT8)
    + where("amount < $1", "-1e-2", NUMERIC)
    + where("ok = $1", "on", BOOL)
    + where("ts::date = $1", "2026-03-01", DATE)
    + where("id = any($1)", "{ 1, 3 }", INT8_ARRAY)
    + where("id = any($1)", "{}", INT8_ARRAY)
    + where("merchant = any($1)", '{"café \\"a,b\\"\t\\\\\n"}', TEXT_ARRAY),
    "parameters in binary": where("qty = $1", struct.pack("!h", -2), INT2)
    + where("id = $1", struct.pack("!q", 2**63 - 1), INT8)
    + where("score = $1", struct.pack("!f", 0.25), FLOAT4)
    + where("score = $1", struct.pack("!d", -1.5e-5), FLOAT8)
    + where("amount = $1", struct.pack("!6H", 2, 0, 0x4000, 2, 7, 500), NUMERIC)
    + where("amount = $1", struct.pack("!5H", 1, 1, 0, 0, 1), NUMERIC)
    + where("ok = $1", b"\1", BOOL)
    + where("merchant = $1", b"kiosk", TEXT)
    + where("ts < $1", struct.pack("!i", 0), DATE)
    + where("ts > $1", struct.pack("!q", OF_2026_US), TIMESTAMP)
    + where("ts = $1", struct.pack("!q", -946_684_800_500_000), TIMESTAMPTZ)
    + where("ts > timestamptz '2026-01-01' + $1", struct.pack("!qii", -1, 1, 2), INTERVAL)
    + where("id = any($1)", binary_array(INT8, struct.pack("!q", 2)), INT8_ARRAY)
    + where("merchant = any($1)", binary_array(TEXT, b"", b"bakery"), TEXT_ARRAY),
    "bad parameters": where("id = $1", "1.5", INT8)
    + where("id = $1", "1 or true", INT8)
    + where("ok = $1", "perhaps", BOOL)
    + where("id = $1", b"123456789", INT8)
    + where("merchant = $1", b"\xff", TEXT)
    + where("id = any($1)", "{1", INT8_ARRAY),
}


@pytest.fixture(scope="module")
def reference(cluster: Cluster) -> Iterator[Postgres]:
    create_payments(cluster)
    with contextlib.closing(Postgres()) as server:
        server.run(payments_as_sql())
        yield server


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_node_answers_as_postgres_does(cluster: Cluster, reference: Postgres, name: str) -> None:
    settings = {"timezone": "UTC", "datestyle": "ISO, MDY", "extra_float_digits": "1"}
    with Wire(reference.url) as theirs, session(cluster) as ours:
        assert theirs.log_in("admin", "", default_transaction_read_only="on", **settings)[0] == "Z"
        expected, answers = theirs.exchange(SCRIPTS[name]), ours.exchange(SCRIPTS[name])
    # PostgreSQL finds an error in a query when it is parsed or bound, and a node when it is first described or run.
    for messages in (expected, answers):
        for at in reversed([at for at, one in enumerate(messages) if one[0] == "E"]):
            while at > 0 and messages[at - 1][0] in "12T":
                del messages[at := at - 1]
    assert answers == expected, ours.last_error
