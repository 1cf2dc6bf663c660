"""A table with every type in a cluster and in DuckDB, and random queries of the subset for both."""

import datetime
import json
import math
import random
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import duckdb
from harness import Cluster, Response

# By name: its type here and in DuckDB, and whether it may be null.
COLUMNS = {
    "account": ("int64", "bigint", False),
    "id": ("int64", "bigint", False),
    "ts": ("timestamp", "timestamp", False),
    "shop": ("int32", "integer", False),
    "amount": ("int64", "bigint", False),
    "kind": ("string", "varchar", False),
    "score": ("int32", "integer", True),
    "big": ("int64", "bigint", True),
    "price": ("decimal(12,2)", "decimal(12,2)", True),
    "fee": ("decimal(3,3)", "decimal(3,3)", False),
    "ratio": ("float64", "double", True),
    "flag": ("bool", "boolean", True),
    "note": ("string", "varchar", True),
    "seen": ("timestamp", "timestamp", True),
}
SCHEMA = {
    "columns": [{"name": name, "type": kind, "nullable": null} for name, (kind, _, null) in COLUMNS.items()],
    "partition_by": "account",
    "order_by": "ts",
    "primary_key": ["account", "id"],
}
# Writes to its last column change no answer, as DuckDB does not get it.
STAMPED = SCHEMA | {"columns": [*SCHEMA["columns"], {"name": "stamp", "type": "int64", "nullable": True}]}
START = datetime.datetime(2025, 12, 20)
DAYS = 80
KINDS = ["purchase", "refund", "transfer", "chargeback"]
NOTES = ["", " ", "a", "ab", "a%", "A", "it's", "naïve ☃", "a\1b", '"\\', "NULL", "007", "é" * 300]
SEEN = ["0001-01-01T00:00:00", "9999-12-31T23:59:59.999999", "1969-12-31T23:59:59.500000", "2024-02-29T12:00:00"]


def draw_row(draw: random.Random, number: int) -> dict[str, Any]:
    """Floats are eighths, so that DuckDB's sums are exact too."""
    ts = START + datetime.timedelta(seconds=draw.randrange(DAYS * 24) * 3600 + draw.choice([0, 0, 59.25, 1801]))
    row = {
        "account": number % 97 if number % 3 else number % 5,
        "id": number,
        "ts": ts.isoformat() + "Z",
        "shop": int(3000 * draw.random() ** 4) - 5,
        "amount": draw.choice([0, 100, draw.randrange(-300, 1000), int(draw.paretovariate(1)) % 10**6]),
        "kind": draw.choices(KINDS, [20, 5, 5, 1])[0],
        "score": draw.randrange(-3, 100),
        "big": draw.choice([-(2**63), 2**63 - 1, 2**53 + 1, 0, -1, 2**62]),
        "price": f"{draw.randrange(-500, 5000) / 100:.2f}",
        "fee": draw.choice(["0.999", "-0.001", "0.25", "0.005", "0"]),
        "ratio": draw.choices([draw.randrange(-40, 400) / 8, 0.0, -0.0], [20, 1, 1])[0],
        "flag": draw.random() < 0.5,
        "note": draw.choice([*NOTES, f"n{draw.randrange(5000)}"]),
        "seen": draw.choice(SEEN) + "Z",
    }
    return {name: None if COLUMNS[name][2] and draw.random() < 0.3 else value for name, value in row.items()}


def ask(cluster: Cluster, sql: str, **options: Any) -> Response:
    headers = {"Tallyhost-Deadline-Ms": "10000", **options.pop("headers", {})}
    return cluster.retrying("POST", "/v1/query", {"sql": sql}, headers=headers, **options)


def is_same(ours: Any, theirs: Any) -> bool:
    if isinstance(theirs, list):
        return isinstance(ours, list) and len(ours) == len(theirs) and all(map(is_same, ours, theirs))
    if isinstance(theirs, float):
        # A rounded quotient is exact here, and a float there. test_exact_quotients.py has those whose values differ.
        if type(ours) is int:
            return ours == theirs
        return isinstance(ours, Decimal) and math.isclose(ours, theirs, rel_tol=1e-11, abs_tol=1e-9)
    if isinstance(theirs, datetime.datetime):
        return isinstance(ours, str) and datetime.datetime.fromisoformat(ours).replace(tzinfo=None) == theirs
    if isinstance(theirs, datetime.time):
        return isinstance(ours, str) and datetime.time.fromisoformat(ours) == theirs
    if isinstance(theirs, datetime.date):
        return bool(ours == theirs.isoformat())
    return bool(ours == theirs) and isinstance(ours, bool) == isinstance(theirs, bool)


def has_type(value: Any, name: str) -> bool:
    if value is None:
        return True
    if name.endswith("[]"):
        return all(has_type(element, name[:-2]) for element in value)
    if name.startswith("decimal"):
        precision, scale = map(int, name[8:-1].split(","))
        written = Decimal(value).as_tuple()
        return written.exponent == -scale and len(written.digits) <= precision
    if name.startswith("int"):
        return type(value) is int and -(2 ** (int(name[3:]) - 1)) <= value < 2 ** (int(name[3:]) - 1)
    return isinstance(value, {"float64": Decimal | int, "bool": bool}.get(name, str))


class Twins:
    """One table in both."""

    def __init__(self, cluster: Cluster, table: str, seed: int, rows: int, schema: dict[str, Any] = SCHEMA) -> None:
        self.cluster, self.table, self._draw, self._count = cluster, table, random.Random(seed), 0
        self._rows: dict[int, dict[str, Any]] = {}
        self.database = duckdb.connect(config={"threads": 1})
        # Its rewriting of comparisons and aggregates is not the reference.
        self.database.execute("set TimeZone = 'UTC'; pragma disable_optimizer")
        cluster.create_table(table, schema)
        self.change(rows, 0)

    def change(self, added: int, touched: int) -> None:
        """Adds rows, and replaces and deletes as many as `touched` each."""
        old = self._draw.sample(sorted(self._rows), 2 * touched)
        gone = [self._rows.pop(number) for number in old[:touched]]
        new = [draw_row(self._draw, number) for number in [*old[touched:], *range(self._count, self._count + added)]]
        self._count += added
        self._rows |= {row["id"]: row for row in new}
        self.cluster.retrying("POST", f"/v1/tables/{self.table}/rows?on_conflict=replace", new).ok()
        if gone:
            keys = [{"account": row["account"], "id": row["id"]} for row in gone]
            self.cluster.retrying("POST", f"/v1/tables/{self.table}/deletions", keys).ok()
        self.copy(self.table, COLUMNS, list(self._rows.values()))

    def stamp(self, stamp: int) -> None:
        """Replaces some rows of a STAMPED table. It may run beside compare()."""
        rows = [row | {"stamp": stamp} for row in random.Random(stamp).sample(list(self._rows.values()), 40)]
        self.cluster.retrying("POST", f"/v1/tables/{self.table}/rows?on_conflict=replace", rows).ok()

    def copy(self, table: str, columns: dict[str, tuple[str, str, bool]], rows: list[dict[str, Any]]) -> None:
        """To DuckDB."""
        with tempfile.NamedTemporaryFile("w") as file:
            json.dump(rows, file)
            file.flush()
            texts = dict.fromkeys(columns, "varchar")
            casts = ", ".join(f"{name}::{kind} as {name}" for name, (_, kind, _) in columns.items())
            source = f"read_json('{file.name}', columns = {texts})"
            self.database.execute(f"create or replace table {table} as select {casts} from {source}")

    def compare(self, sql: str) -> str:
        """Fails unless both answer alike. Gives "rows", "empty", or "overflow" if either has refused for that."""
        response = ask(self.cluster, sql)
        if response.status == 422 and response.json()["reason"] == "overflow" and "big" in sql:
            return "overflow"
        if response.status == 422 and response.json()["reason"] == "overflow":
            cells = [cell for row in self.database.execute(sql).fetchall() for cell in row]
            assert any(isinstance(cell, float) and not math.isfinite(cell) for cell in cells), sql
            return "divided by zero"
        assert response.status == 200, f"{sql}: {response.body!r}"
        try:
            theirs = self.database.execute(sql).fetchall()
        except (duckdb.OutOfRangeException, duckdb.ConversionException):
            return "overflow"
        answer = json.loads(response.body, parse_float=Decimal)
        ours = [[cell for name, cell in row.items() if name != "stamp"] for row in answer["rows"]]
        for row in answer["rows"]:
            assert all(has_type(row[each["name"]], each["type"]) for each in answer["columns"]), f"{sql}: {answer}"
        assert len(ours) == len(theirs), f"{sql}: {len(ours)} rows, and not {len(theirs)}"
        for number, (our, their) in enumerate(zip(ours, theirs, strict=True)):
            same = all(is_same(*pair) for pair in zip(our, their, strict=True))
            assert same, f"{sql}: row {number} is {our}, and not {their}"
        return "rows" if ours else "empty"


@dataclass
class Questions:
    draw: random.Random
    table: str

    def pick(self, *makers: str | Callable[[], str]) -> str:
        maker = self.draw.choice(makers)
        return maker if isinstance(maker, str) else maker()

    def some(self, maker: Callable[[], str], most: int) -> list[str]:
        return [maker() for _ in range(self.draw.randint(1, most))]

    def constant(self) -> str:
        return self.pick("0", "1", "-1", "7", "50", "100", "0.25", "12.5", "-0.001", "3.005", "999", "2")

    def text(self) -> str:
        return "'" + self.draw.choice([*KINDS, *NOTES, "n1"]).replace("'", "''") + "'"

    def moment(self) -> str:
        time = START + datetime.timedelta(hours=self.draw.randrange(-50, DAYS * 25))
        return self.pick(f"'{time}'", f"date '{time.date()}'", f"'{time.date()}'", f"timestamp '{time}'")

    def quoted_time(self) -> str:
        time = START + datetime.timedelta(hours=self.draw.randrange(DAYS * 24))
        return f"'{self.pick(str(time), time.isoformat(), str(time.date()))}'"

    def quoted_integer(self) -> str:
        return self.pick("'7'", "'25'", "'100'", "'-3'", "'007'")

    def extreme(self, value: str, quoted: Callable[[], str]) -> str:
        args = self.some(quoted, 3)
        args.insert(self.draw.randrange(2), value)  # DuckDB refuses it after two texts.
        return f"{self.pick('least', 'greatest')}({', '.join(args)})"

    def quoted_condition(self) -> str:
        """No constant has more digits than its column, as DuckDB would round it."""
        value, quoted = self.draw.choice(
            [
                (self.pick("amount", "score"), self.quoted_integer),
                (self.pick("price", "ratio"), lambda: self.pick("'12.5'", "'9'", "'-0.25'", "'0'")),
                ("flag", lambda: self.pick("'true'", "'f'", "'1'", "'FALSE'")),
                (self.pick("ts", "seen", "ts::date", "time_bucket(interval '3 days', ts::date)"), self.quoted_time),
                ("ts::date", lambda: self.pick(self.quoted_time, "'2026-01-10T23:00:00-05:00'")),
            ]
        )
        return self.pick(
            f"{self.pick(value, self.extreme(value, quoted))} {self.sign()} {quoted()}",
            f"{quoted()} {self.sign()} {value}",
            f"{value} between {quoted()} and {quoted()}",
            f"{value} in ({', '.join(self.some(quoted, 4))})",
        )

    def sign(self) -> str:
        return self.pick("=", "<>", "<", "<=", ">", ">=", "!=")

    def exact(self, depth: int = 2) -> str:
        if depth == 0 or self.draw.random() < 0.6:
            return self.pick("amount", "amount", "score", "price", "fee", "shop", "account")

        def inner() -> str:
            return self.exact(depth - 1)

        unit = self.pick("hour", "dow", "isodow", "day", "doy", "week", "month", "quarter", "year", "minute", "second")
        return self.pick(
            lambda: self.arithmetic(inner(), self.pick("+", "-", "*", "%"), self.pick(inner, self.constant)),
            lambda: f"{self.pick('abs', 'round', 'floor', 'ceil', '-')}({self.pick('price', 'fee')})",
            lambda: self.extreme(self.pick("amount", "score"), self.quoted_integer),
            lambda: f"round({inner()}, {self.draw.randrange(3)})",
            lambda: f"{self.pick('coalesce', 'nullif', 'least', 'greatest')}({inner()}, {self.pick(inner, '0')})",
            lambda: f"case when {self.condition(0)} then {inner()} {self.pick('', 'else 0', 'else 1.5')} end",
            lambda: f"case kind when 'refund' then {inner()} when 'transfer' then 1 else 0 end",
            f"extract({unit} from {self.pick('ts', 'seen')})",
            lambda: self.pick("flag::int", "price::bigint", "cast(fee as numeric(5, 2))", "amount % 100"),
        )

    def arithmetic(self, a: str, sign: str, b: str) -> str:
        """DuckDB's remainder of a division by zero is null."""
        return f"({a} % nullif({b}, 0))" if sign == "%" else f"({a} {sign} {b})"

    def real(self) -> str:
        return self.pick("ratio", "ratio", "(ratio * 2 - score)", "round(ratio)", "floor(amount / 128)", "abs(ratio)")

    def label(self) -> str:
        return self.pick(
            *("kind", "kind", "note", "note", "coalesce(note, kind)", "nullif(kind, 'refund')"),
            lambda: f"case when {self.condition(0)} then {self.text()} {self.pick('', 'else kind', 'else note')} end",
        )

    def period(self) -> str:
        unit = self.pick("hour", "day", "week", "month", "quarter", "year", "minute")
        width = self.pick("6 hours", "3 days", "2 weeks", "2 months", "90 minutes")
        return self.pick(
            *(f"date_trunc('{unit}', ts)", f"time_bucket(interval '{width}', ts)", "ts::date"),
            *("date_trunc('month', seen)", "(ts + interval '5 hours')::date", "seen", "ts"),
        )

    def condition(self, depth: int = 2) -> str:
        if depth > 0 and self.draw.random() < 0.35:
            joined = self.pick(" and ", " or ").join(self.some(lambda: self.condition(depth - 1), 3))
            return f"{self.pick('', '', 'not ')}({joined})"
        negation = self.pick("", "", "not ")

        def number() -> str:
            return self.pick(lambda: self.exact(depth), lambda: self.exact(depth), self.real)

        def among(maker: Callable[[], str]) -> str:
            return f"{negation}in ({', '.join(self.some(maker, 6))}{', null' * (self.draw.random() < 0.1)})"

        label = self.label if depth > 0 else lambda: self.pick("kind", "note")
        patterns = ["'a%'", "'%a%'", "'_'", "'n_2%'", "'%ve _'", "'%e%e%'", "''", "'%'"]
        return self.pick(
            lambda: f"{number()} {self.sign()} {self.constant()}",
            lambda: f"{self.constant()} {self.sign()} {number()}",
            lambda: f"{self.exact(depth)} {self.sign()} {self.exact(depth)}",
            lambda: f"{number()} {negation}between {self.constant()} and {self.pick('100', '999', '12.5')}",
            lambda: f"{number()} {among(self.constant)}",
            lambda: f"account {among(lambda: str(self.draw.randrange(-2, 100)))}",
            lambda: f"{label()} {self.sign()} {self.pick(self.text, self.text, label)}",
            lambda: f"{label()} {among(self.text)}",
            lambda: f"{label()} {negation}like {self.pick(*patterns)}",
            lambda: f"{self.pick('ts', self.period)} {self.sign()} {self.moment()}::timestamp",
            lambda: f"ts >= {self.moment()}",
            lambda: (
                f"ts < timestamp '2026-03-31 10:00' - interval '{self.pick('1 month', '7 days', '2 months 1 hour')}'"
            ),
            lambda: f"{self.pick(number, label, 'seen', 'flag')} is {negation}null",
            lambda: f"big {self.sign()} {self.pick('9007199254740993', '-9223372036854775808', '9223372036854775808')}",
            f"(score is {negation}distinct from {self.pick('shop', '7', 'null')})",
            f"(flag is {negation}{self.pick('true', 'false')})",
            f"{negation}flag",
            f"atan2({self.pick('ratio', '-ratio', 'round(ratio)', '(ratio * score)')}, -1) {self.sign()} 0",
            *[self.quoted_condition] * 3,
        )

    def key(self) -> str:
        return self.pick(
            *("account", "shop", "kind", "flag", "big"),
            *(self.exact, self.label, self.label, self.period, self.real, lambda: f"({self.condition(0)})"),
        )

    def measure(self) -> str:
        """Its value is a number that both compute to the same bits, or to the same order."""
        only = f" filter (where {self.condition(1)})" if self.draw.random() < 0.25 else ""
        return self.pick(
            *(f"count(*){only}", f"sum(amount){only}", f"coalesce(sum(price){only}, 0)", f"sum(big){only}"),
            lambda: f"{self.pick('sum', 'min', 'max', 'avg')}({self.pick(self.exact, self.exact, self.real)}){only}",
            lambda: f"count({self.pick('', 'distinct ')}{self.key()}){only}",
            lambda: f"sum(distinct {self.exact()}){only}",
            lambda: f"{self.pick('', '100 * ')}count(*) filter (where {self.condition(0)}) / count(*)",
            lambda: f"(sum(amount) - coalesce(sum(amount) filter (where {self.condition(0)}), 0))",
        )

    def output(self) -> str:
        return self.pick(
            *(self.measure, self.measure, self.measure),
            lambda: f"{self.pick('min', 'max')}({self.key()})",
            lambda: f"{self.measure()} {self.pick('+', '-', '*', '/')} {self.pick(self.constant, 'count(*)')}",
            lambda: f"sum(big {self.pick('+', '-', '*')} {self.pick('1', 'score', '0')})",
            "avg(big) is null",
            "round(sum(price), 1)",
        )

    def direction(self) -> str:
        return self.pick("", " desc", " desc", " asc", " nulls first", " desc nulls first", " desc nulls last")

    def query_with_hidden_columns(self) -> str:
        """Its aliases are the names of columns, and it sorts by expressions of those names."""
        column, other = self.draw.sample(["amount", "score", "shop", "account"], 2)
        key = self.pick(f"-{column}", f"floor({column} / 8)", f"{column} % 7", f"5 - {column}", f"abs({column} - 20)")
        name, total = self.draw.choice([(column, other), (column, "total"), (other, column), (column.upper(), "n")])
        sort = self.pick(key, f"({key}) % 3", f"-({key})", name) + self.direction()
        if self.draw.random() < 0.25:
            return f"select distinct {key} as {name} from {self.table} order by {sort}, 1 limit 20"
        group = self.pick(key, "1", column)
        sort = self.pick(sort, sort, f"max({column}) - sum({other})", f"{column} % 5" if group == column else total)
        having = self.pick("", "", f"having {name} {self.sign()} 2", f"having sum({column}) > 0")
        items = f"{key} as {name}, sum({other}) as {total}"
        return f"select {items} from {self.table} group by {group} {having} order by {sort}, 1, 2 limit 20"

    def query(self) -> str:
        """Its order is total."""
        if self.draw.random() < 0.1:
            return self.query_with_hidden_columns()
        keys = [self.key() for _ in range(self.draw.choice([0, 1, 1, 1, 2, 3]))]
        values = [self.measure(), *[self.output() for _ in range(self.draw.randrange(3))]]
        items = [f"{value} as c{number}" for number, value in enumerate(keys + values, start=1)]
        sql = f"select {', '.join(items)} from {self.table}"
        if self.draw.random() < 0.75:
            sql += f" where {' and '.join(self.some(self.condition, 2))}"

        def named(number: int) -> str:
            return self.pick(str(number), f"c{number}", (keys + values)[number - 1])

        numbers = list(range(1, len(keys) + 1))
        if keys:
            sql += f" group by {', '.join(map(named, numbers))}"
        if self.draw.random() < 0.3:
            subject = self.pick(self.measure, "count(*)", f"c{len(keys) + 1}")
            sql += f" having {subject} {self.sign()} {self.constant()}"
        self.draw.shuffle(numbers)
        sorts = [named(len(keys) + 1) + self.direction()] if self.draw.random() < 0.8 or not keys else []
        sorts += [named(number) + self.pick("", "", "", "", self.direction) for number in numbers]
        sql += f" order by {', '.join(sorts)}"
        if self.draw.random() < 0.7:
            sql += f" limit {self.pick('1', '3', '5', '20', '20', '100', '0')}{self.pick('', '', '', ' offset 2')}"
        return sql
